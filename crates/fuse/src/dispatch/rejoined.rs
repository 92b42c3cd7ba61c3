//! What a request must wait for on a mount that has lapsed.
//!
//! Its caller may have lost a lock (`lost_locks.rs`), and its file may have been open since before the lapse.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use tarn_format::Ino;
use tarn_linux::request::RawRequest;
use tokio::time::timeout;

use super::Dispatcher;
use super::heading::Heading;
use super::request::Request;
use super::table::Effect;
use crate::caller::Caller;
use crate::timing::LOST_LOCKS_PATIENCE;

impl Dispatcher {
    /// Returns true if it has left `request` to a task, which first sees to those two things.
    pub(super) fn start_after_lapse(
        self: &Arc<Self>,
        request: &Request<'_>,
        heading: Heading,
        caller: Caller,
    ) -> bool {
        let filesystem = &self.adapter.cache.filesystem;
        let rejoining = &filesystem.rejoining;
        if caller.is_own() {
            return false;
        }
        let files =
            Vec::from_iter(files_used_by(heading).filter(|ino| rejoining.has_lapsed_handle(*ino)));
        // The open of a newer descriptor has been vetted, and its writes need not be.
        let is_vetted = heading.effect.begins_change()
            || heading.written_file().is_some_and(|node| rejoining.was_open_at_lapse(Ino(node.0)));
        let lost = if is_vetted { filesystem.locks.lost() } else { BTreeSet::new() };
        if lost.is_empty() && files.is_empty() {
            return false;
        }
        let awaits_rejoin = heading.effect.writes_file() || heading.effect == Effect::Syncs;
        let (this, bytes) = (self.clone(), request.raw.to_bytes());
        tokio::spawn(async move {
            let rejoining = &this.adapter.cache.filesystem.rejoining;
            let lost = this.still_lost(lost).await;
            let vetted = match lost.is_empty() {
                true => Ok(()),
                false => this.lost_locks.require_none_held(caller, lost).await,
            };
            for ino in files.into_iter().filter(|_| vetted.is_ok()) {
                if awaits_rejoin {
                    rejoining.await_rejoin(ino).await;
                }
                // If the file has lost anything, the request fails as it would have.
                let _ = rejoining.resume(ino).await;
            }
            let request =
                Request::decode(RawRequest::parse(&bytes).expect("it has been parsed before"));
            if let Some(outcome) =
                vetted.and_then(|()| this.start(&request, heading, caller)).transpose()
            {
                this.answer_late(&heading, outcome);
            }
        });
        true
    }

    /// Those of the `lost` locks that outlast the releases under way. A `close` ends a `flock` only after it has returned.
    async fn still_lost(&self, lost: BTreeSet<Ino>) -> BTreeSet<Ino> {
        if lost.is_empty() {
            return lost;
        }
        let released = async {
            self.channel.catch_up().await;
            join_all(lost.iter().map(|ino| self.adapter.locks.await_releases(*ino))).await;
        };
        let _ = timeout(LOST_LOCKS_PATIENCE, released).await;
        self.adapter.cache.filesystem.locks.lost()
    }
}

/// The files whose handles from before a lapse could fail `request`.
fn files_used_by(request: Heading) -> impl Iterator<Item = Ino> {
    use Effect::*;
    let names_file = request.effect.reads_file()
        || matches!(request.effect, OpensToRead | OpensToChange | SetsAttributes | Closes | Syncs);
    let nodes = request.written_file().into_iter().chain(names_file.then_some(request.node));
    nodes.map(|node| Ino(node.0))
}
