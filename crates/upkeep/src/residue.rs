//! Checking what a purge has left, from a listing of the store and the bytes themselves.
//!
//! Cleanup spares an object whenever it is in doubt, and for many reasons. So a purge does not take its word.

use std::collections::{BTreeMap, BTreeSet};

use tarn_chunks::{ReadError, Reader};
use tarn_format::{Head, Kinship, ObjectId};
use tarn_store::Store;

use crate::UpkeepError;
use crate::inspection::Inspection;
use crate::pins::Pins;
use crate::survey::read_index;

/// An object that the volume owns or uses, that may hold removed bytes, and that no pin accounts for.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Residue {
    /// It cannot be rewritten.
    #[error(transparent)]
    Unreadable(ReadError),
    /// It has not been rewritten.
    #[error("object {0} holds bytes that no file uses")]
    Tainted(ObjectId),
    /// It has not been deleted.
    #[error("object {0} is unused")]
    Unused(ObjectId),
    /// It cannot be deleted yet, since the next detach relies on its name.
    #[error("object {0} was copied by a detach that has not finished")]
    Unadopted(String),
}

/// What is left of the past in the volume in `store`, which is paused at `head`, but for what its `pins` hold.
pub async fn find_residue(
    store: &Store,
    reader: &Reader,
    head: &Head,
    pins: &Pins,
) -> Result<Vec<Residue>, UpkeepError> {
    let listing = [store.list("", None).await?, store.list_log().await?].concat();
    let copies = listing.iter().filter(|listed| Kinship::parse_adopted(&listed.key).is_some());
    let directory = head.kinship.clone().unwrap_or_default().adopted_directory();
    let copies = copies.filter(|listed| listed.key.starts_with(&directory));
    let mut residue = Vec::from_iter(copies.map(|listed| Residue::Unadopted(listed.key.clone())));

    let survey = read_index(reader, head).await?;
    let orphans = BTreeSet::from_iter(survey.orphans());
    let filled = listing.iter().filter(|listed| listed.size > 0);
    let objects = filled.filter_map(|listed| Some((ObjectId::parse(&listed.key)?, listed.size)));
    let (mut used, mut unused): (BTreeMap<_, _>, BTreeMap<_, _>) =
        objects.partition(|(object, _)| survey.occupancy.contains_key(object));
    used.extend(survey.packs.iter().filter(|(pack, _)| head.inherits(**pack)));
    let Inspection { tainted, unreadable } = Inspection::of(reader, used, head, &orphans).await?;
    residue.extend(unreadable.into_values().map(Residue::Unreadable));
    residue.extend(tainted.into_iter().map(Residue::Tainted));

    for run in &head.manifest.runs {
        unused.remove(&run.contents.object);
    }
    let mut unused = unused.into_keys().collect();
    pins.spare_pinned(head, &mut unused).await?;
    residue.extend(unused.into_iter().map(Residue::Unused));
    Ok(residue)
}
