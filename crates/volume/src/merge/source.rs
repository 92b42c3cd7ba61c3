//! The stored side of a merge: the fork as it is, and as it began.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use futures::future::{OptionFuture, try_join, try_join3};
use tarn_format::{
    Change, Digest, Entry, Head, InodeSummary, Key, Kind, Manifest, MergeKey, ObjectId, Part, Pin,
    PinKey, Position, Value,
};
use tarn_store::Store;
use tarn_upkeep::Tails;

use super::pair::Pair;
use super::record::Record;
use crate::content::{Shape, digest_of, read_digest};
use crate::diff::names_to_compare;
use crate::inode::Inode;
use crate::lineage::{Common, Lineage};
use crate::lookup::Lookup;
use crate::state::State;
use crate::stored_view::{StoredView, current_head, reader_of};
use crate::{Measure, Problem, VolumeError};

pub(super) struct Source {
    pub(super) theirs: State,
    /// If that is a snapshot or a point, and so may be older than what has been merged, its volume as it is now.
    pub(super) present: Option<State>,
    /// Whether `theirs` may be older than `start`, as a parent's snapshot can be.
    pub(super) may_precede_start: bool,
    /// Its chunks are readable for as long as the fork's pin stays, except those that were only in the parent's lanes.
    pub(super) start: State,
    /// For the digest of such a file's extents, that of its bytes.
    digests: BTreeMap<Digest, Digest>,
    /// What the start has in common with the target.
    pub(super) common: Common,
}

impl Source {
    /// Also gives the record of the two volumes' merges.
    pub(super) async fn open(
        source: &Store,
        target: &Store,
    ) -> Result<(Self, Record), VolumeError> {
        let (mut theirs, head) = try_join(State::take(source), current_head(target)).await?;
        let pair = Pair::of(&theirs, (target, &head)).await?;
        let (starter, common) = (pair.starter().clone(), pair.common);
        let ((start, digests), record) =
            try_join(start_of(starter, &theirs), Record::read(pair)).await?;
        let is_ancestor = start.lineage.volume().id != theirs.lineage.volume().id;
        let may_precede_start =
            is_ancestor && !theirs.is_present() && !follows(&theirs, &start, record.positions[0]);
        // A source that was older than the record would seem to have taken back what has been merged since.
        let latest =
            (may_precede_start || !record.is_empty()).then(|| State::take(&record.pair.stores[0]));
        let mut present = OptionFuture::from(latest).await.transpose()?;
        if theirs.is_present() {
            theirs = present.take().unwrap_or(theirs);
        }
        let latest = present.as_ref().or(Some(&theirs).filter(|it| it.is_present()));
        if latest
            .is_some_and(|it| it.view.head.rolled_back_in != record.positions[0].rolled_back_in)
        {
            return Err(VolumeError::Overtaken);
        }
        Ok((Self { theirs, present, may_precede_start, start, digests, common }, record))
    }

    /// Every path at which the fork may differ from its start.
    pub(super) async fn changed(&self) -> Result<Vec<PathBuf>, VolumeError> {
        let states = [&self.start, &self.theirs];
        let names = names_to_compare(states, Common::EVERYTHING, Measure::Content).await?;
        Ok(names.into_iter().map(|(path, _)| path).collect())
    }

    /// What `name` is in the start, in the fork and in its present, given what its directory is in each.
    pub(super) async fn child(
        &self,
        [in_start, in_theirs, in_present]: [Option<Entry>; 3],
        name: &OsStr,
    ) -> Result<[Option<Entry>; 3], VolumeError> {
        let read = async |state: &State, parent: Option<Entry>| {
            let Some(Entry { ino, kind: Kind::Directory }) = parent else { return Ok(None) };
            let key = Key::new(ino, Part::Entry(name.as_bytes()));
            let value = state.lookup.page(&key.alone()).await?.0.remove(&key);
            let entry = value.map(|value| Entry::decode(&value)).transpose();
            entry.map_err(|_| VolumeError::Damaged(Problem::Undecodable(key)))
        };
        let present = async {
            match &self.present {
                Some(present) => read(present, in_present).await,
                None => Ok(None),
            }
        };
        Ok(try_join3(read(&self.start, in_start), read(&self.theirs, in_theirs), present)
            .await?
            .into())
    }

    /// Whether two versions of a path are known to hold the same.
    pub(super) async fn are_alike(
        &self,
        one: Option<&InodeSummary>,
        other: Option<&InodeSummary>,
    ) -> Result<bool, VolumeError> {
        let (Some(one), Some(other)) = (one, other) else { return Ok(one == other) };
        if one.shape != other.shape || one.extents == other.extents {
            return Ok(one.shape == other.shape);
        }
        let (one, other) = try_join(self.bytes_of(one), self.bytes_of(other)).await?;
        Ok(one.is_some() && one == other)
    }

    /// The digest of a file's bytes, unless they are no longer to be had.
    pub(super) async fn bytes_of(
        &self,
        file: &InodeSummary,
    ) -> Result<Option<Digest>, VolumeError> {
        if let Some(bytes) = self.recorded_bytes_of(file) {
            return Ok(Some(bytes));
        }
        let inode = self.theirs.lookup.bare(file.ino).await?;
        if has_extents_of(&inode, file) {
            return read_digest(&self.theirs.view, &inode).await.map(Some);
        }
        match self.inherited(file).await? {
            Some(inode) => read_digest(&self.start.view, &inode).await.map(Some),
            None => Ok(None),
        }
    }

    fn recorded_bytes_of(&self, file: &InodeSummary) -> Option<Digest> {
        file.bytes.or_else(|| self.digests.get(&file.extents).copied())
    }

    /// Whether only the target may still have the bytes of `file`, as when the fork took them from its parent's lanes.
    pub(super) async fn lacks_bytes_of(&self, file: &InodeSummary) -> Result<bool, VolumeError> {
        Ok(file.kind == Kind::File
            && self.recorded_bytes_of(file).is_none()
            && self.inherited(file).await?.is_none())
    }

    /// The inode in the start, if that has the bytes of `file` and they are pinned.
    pub(super) async fn inherited(
        &self,
        file: &InodeSummary,
    ) -> Result<Option<Inode>, VolumeError> {
        let inode = self.start.lookup.bare(file.ino).await?;
        let is_pinned = inode.extents.iter().all(|(_, extent)| {
            inode
                .chunks
                .get(&extent.chunk)
                .is_some_and(|place| self.start.view.head.inherits(place.object))
        });
        Ok(Some(inode).filter(|inode| is_pinned && has_extents_of(inode, file)))
    }
}

/// Whether a snapshot or a point of the volume that is at `position` is surely later than the `start` of its fork.
fn follows(state: &State, start: &State, position: Position) -> bool {
    let runs =
        |it: &State| Vec::from_iter(it.view.head.manifest.runs.iter().map(|it| it.contents.object));
    // A snapshot that was taken from the lanes has runs of its own, whose numbers say nothing.
    let is_volumes =
        |run: &ObjectId| state.lineage.maker_of(*run) == Some(state.lineage.volume().id);
    let newest = runs(state).into_iter().filter(is_volumes).max();
    let Some(ObjectId::Run { epoch, .. }) = newest else { return false };
    start.lookup.changes.is_empty()
        && newest > runs(start).into_iter().max()
        && position.rolled_back_in.is_none_or(|it| it <= epoch)
}

fn has_extents_of(inode: &Inode, file: &InodeSummary) -> bool {
    inode.is_file() && digest_of(&inode.extents) == file.extents
}

pub(super) fn summary_of(inode: &Inode) -> Result<InodeSummary, VolumeError> {
    let (shape, extents) = (Shape::of(inode)?, digest_of(&inode.extents));
    let (ino, kind) = (inode.ino, shape.kind);
    Ok(InodeSummary {
        ino,
        kind,
        shape: digest_of(&shape),
        shape_of_copy: None,
        extents,
        bytes: None,
    })
}

/// The tree with which `fork` began: the runs that it has pinned, and what it took from its parent's lanes.
/// It also gives [`Source::digests`].
async fn start_of(
    (fork, head): (Store, Head),
    theirs: &State,
) -> Result<(State, BTreeMap<Digest, Digest>), VolumeError> {
    let attached = head.kinship.as_deref().filter(|kinship| kinship.adopted.is_none());
    let (parent, digest) =
        attached.and_then(|it| it.ancestors.last().zip(it.pin)).ok_or(VolumeError::Unrelated)?;
    let (pin_key, key) = (PinKey { digest, fork: head.fork_id() }, MergeKey::Start(head.fork_id()));
    let (pin, from_lanes) = try_join(
        fork.relative(&parent.url)?.read_if_present(&pin_key.to_string()),
        fork.read_if_present(&key.to_string()),
    )
    .await?;
    let pin = pin.ok_or_else(|| VolumeError::Unpinned(parent.url.clone()))?;
    let runs = Pin::decode(pin_key, &pin.bytes)
        .and_then(|pin| pin.base.pinned(&head.framing()))
        .map_err(|why| VolumeError::DamagedObject(format!("{}/{pin_key}", parent.url), why))?
        .runs;
    let (changes, digests): (Vec<Change>, _) = match from_lanes {
        Some(stored) => {
            let url = format!("{}/{key}", fork.url()?);
            let without_digests =
                |_| Ok((key.decode(&head.framing(), &stored.bytes)?, BTreeMap::new()));
            key.decode(&head.framing(), &stored.bytes)
                .or_else(without_digests)
                .map_err(|why| VolumeError::DamagedObject(url, why))?
        }
        None => Default::default(),
    };
    let lineage = Lineage::of(fork.url()?, &head);
    let head = Head {
        manifest: Manifest { runs, ..Manifest::default() },
        history: None,
        members: Vec::new(),
        ..head
    };
    let (runs, changes) = (&head.manifest.runs, BTreeMap::from_iter(changes));
    // A fork's own reader can reach all that it began with, and has the blocks that the two share.
    let (reader, lookup) = if theirs.lineage.volume().id == head.fork_id() {
        (theirs.view.reader.clone(), theirs.lookup.with_runs(runs, changes))
    } else {
        let reader = reader_of(&fork, &head);
        (reader.clone(), Lookup::new(reader, runs, changes))
    };
    let view = StoredView { tails: Tails::of(&head), head, reader };
    Ok((State { store: fork, view, lookup, lineage }, digests))
}
