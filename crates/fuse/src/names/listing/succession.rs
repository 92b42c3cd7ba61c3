//! Leaving the open directories to an heir.
//!
//! An offset is a position among the names that a handle has listed. Counting them again would skip some, if others
//! have been removed meanwhile. So the heir is left those of the last reply, anywhere in which the next request can begin.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use tarn_estate::{Id, Section, Unreadable};
use tarn_format::{Ino, Kind};
use tarn_fs::{Handle, Listed};
use tarn_linux::dentry::NodeId;

use super::{Listing, Listings, OpenDirectory, bytes_in};
use crate::namespace::Namespace;

#[derive(Encode, Decode)]
#[rustfmt::skip]
struct ListingRecord {
    #[n(0)] node: u64,
    #[n(1)] has_claim: bool,
    #[n(2)] parent: Ino,
    /// How many names come before these.
    #[n(3)] forgotten: usize,
    #[n(4)] names: Vec<(ByteVec, Ino, Kind)>,
    // 5 has been used.
}

impl Listings {
    pub(super) fn record(&self, handle: Handle, listing: &Listing) {
        let estate = self.filesystem.succession.estate();
        let open = estate.is_kept().then(|| self.open.lock());
        let Some(directory) = open.as_ref().and_then(|open| open.get(&handle)) else { return };
        // With the name before them, from which to fetch more if they are none.
        let end = listing.offered.end.saturating_sub(listing.forgotten).min(listing.names.len());
        let start =
            listing.offered.start.saturating_sub(listing.forgotten).min(end).saturating_sub(1);
        let names = listing.names.range(start..end);
        estate.put(Section::Listing, handle.0, || ListingRecord {
            node: directory.node.0,
            has_claim: directory.claim.is_some(),
            parent: listing.parent,
            forgotten: if end == 0 { 0 } else { listing.forgotten + start },
            names: names.map(|line| (line.name.clone().into(), line.ino, line.kind)).collect(),
        });
    }

    /// Records every listing, in an estate that has just begun to be kept.
    pub(crate) async fn bequeath(&self) {
        let open = Vec::from_iter(
            self.open.lock().iter().map(|(handle, it)| (*handle, it.listing.clone())),
        );
        for (handle, listing) in open {
            self.record(handle, &*listing.lock().await);
        }
    }

    pub(crate) fn inherit(&self, namespace: &Arc<Namespace>) -> Result<(), Unreadable> {
        let records =
            self.filesystem.succession.estate().take::<ListingRecord>(Section::Listing)?;
        let claimed = records.iter().filter(|(_, record)| record.has_claim);
        let claimed = claimed.map(|(Id(handle, _), record)| (Handle(*handle), NodeId(record.node)));
        let mut claims = namespace.inherit_claims(claimed.collect());
        for (Id(handle, _), record) in records {
            let ListingRecord { node, parent, forgotten, names, .. } = record;
            let line = |(name, ino, kind): (ByteVec, _, _)| Listed { name: name.into(), ino, kind };
            let mut listing = self.new_listing(parent);
            (listing.forgotten, listing.names) = (forgotten, names.into_iter().map(line).collect());
            listing.offered = forgotten..forgotten + listing.names.len();
            self.listed_bytes
                .fetch_add(listing.names.iter().map(bytes_in).sum(), Ordering::Relaxed);
            let (node, listing) = (NodeId(node), Arc::new(listing.into()));
            let claim = claims.remove(&Handle(handle));
            self.open.lock().insert(Handle(handle), OpenDirectory { node, listing, claim });
        }
        Ok(())
    }
}
