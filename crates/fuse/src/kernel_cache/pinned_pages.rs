//! Looking for reads into a mapping as its pages are written back, and reporting the loss of [those pages](crate::pins).

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use rustix::param::page_size;
use tarn_format::Ino;
use tarn_fs::{Cause, Handle, Io};
use tarn_linux::mappers::Mappers;
use tarn_linux::threads::{Sign, Thread};
use tokio::time::timeout;

use super::KernelCache;
use crate::open_files::OpenFile;
use crate::pins::Pins;
use crate::timing::{PIN_LOOK_PATIENCE, PIN_TRUST_MAX, RETRIEVAL_PATIENCE};

/// A look that has found no means to pin a page stands for this many times as long as it took.
const TRUST_PER_LOOK: u32 = 20;

impl KernelCache {
    /// Call it for the `pages` of a write-back before they are staged. Returns what they hold now, since a
    /// read may have ended between the kernel's copy and the look.
    pub(crate) async fn look_for_pins(
        self: &Arc<Self>,
        file: &OpenFile,
        offset: u64,
        pages: Bytes,
    ) -> Bytes {
        let (ino, bytes) = (file.ino, offset..offset + pages.len() as u64);
        let (reads, pages) = match self.signs_of_pins(file).await {
            None => (Vec::new(), pages),
            Some(reads) => {
                let retrieve = self.notifier.retrieve(ino.into(), bytes.clone());
                let now = timeout(PIN_LOOK_PATIENCE, retrieve).await.ok().flatten();
                (reads, now.filter(|it| it.len() == pages.len()).map_or(pages, Bytes::from))
            }
        };
        let new = self.files.pins(ino, |pins| pins.note_written_back(bytes, reads));
        for read in new.unwrap_or_default() {
            tokio::spawn(self.clone().find_buffer(ino, read));
        }
        pages
    }

    /// Notes that the kernel is asking for the pages of `bytes`, and so has dropped any that it had.
    pub(crate) fn note_pages_missing(&self, ino: Ino, bytes: Range<u64>) {
        if self.files.has_pins(ino)
            && self.files.pins(ino, |pins| pins.note_dropped(bytes)) == Some(true)
        {
            self.lose_read(ino, None);
        }
    }

    /// Records a loss if the kernel has dropped a suspect page. Call it before the file's writes are confirmed.
    /// It needs the `handle` that is being released, if any.
    pub(crate) async fn check_suspects(&self, ino: Ino, handle: Option<Handle>) {
        if self.files.has_pins(ino) {
            Box::pin(self.find_dropped_suspects(ino, handle)).await;
        }
    }

    async fn find_dropped_suspects(&self, ino: Ino, handle: Option<Handle>) {
        for mut doubt in self.files.pins(ino, |pins| pins.doubts()).unwrap_or_default() {
            // Its process may be keeping its memory locked for as long as an outage lasts.
            let _ = timeout(RETRIEVAL_PATIENCE, doubt.changed()).await;
        }
        let mut offset = 0;
        while let Some(Some(pages)) = self.files.pins(ino, |pins| pins.next_suspects(offset)) {
            let retrieve = self.notifier.retrieve(ino.into(), pages.clone());
            let kept = timeout(RETRIEVAL_PATIENCE, retrieve).await.ok().flatten();
            match kept.map_or(0, |bytes| bytes.len().next_multiple_of(page_size())) {
                0 => {
                    offset = pages.end;
                    if self.files.pins(ino, |pins| pins.note_dropped(pages)) == Some(true) {
                        self.lose_read(ino, handle);
                    }
                }
                length => offset = pages.start + length as u64,
            }
        }
    }

    /// `None` if no process that may have mapped `file` has the means to pin its pages.
    async fn signs_of_pins(&self, file: &OpenFile) -> Option<Vec<(Thread, Sign)>> {
        let (ino, began) = (file.ino, Instant::now());
        let (opener, user) = {
            let holders = file.holders.lock();
            (holders.opener(), holders.user())
        };
        let (mut mappers, mut kin) = self.files.pins(ino, |pins| {
            opener.into_iter().for_each(|leader| pins.note_mapper(leader));
            let is_due = pins.trusted_until.is_none_or(|end| end < began);
            is_due.then(|| (pins.mappers.clone(), pins.kin.clone()))
        })??;
        let (notifier, own_calls, count) =
            (self.notifier.clone(), self.own_calls.clone(), mappers.len());
        let finder = self.pin_finder.clone();
        let look = move || {
            // A daemon that can see a `read` into a mapping saves its bytes.
            let is_harmless = |device: &str| {
                device == own_calls.device() || Mappers(notifier.device()).are_served_by(device)
            };
            let children = kin.search(&finder.births);
            mappers.extend(&children);
            let signs = mappers.iter().filter_map(|it| finder.signs_in(*it, is_harmless));
            Some((signs.reduce(|one, other| [one, other].concat()), children, kin))
        };
        let found = timeout(PIN_LOOK_PATIENCE, self.looks().for_user(user, look)).await;
        let (signs, children, kin) = found.ok().flatten().unwrap_or_default();
        let end = Instant::now() + (began.elapsed() * TRUST_PER_LOOK).min(PIN_TRUST_MAX);
        self.files.pins(ino, |pins| {
            let is_trusted = signs.is_none() && pins.mappers.len() == count;
            children.into_iter().for_each(|leader| pins.note_inheritor(leader));
            pins.kin.note_searched(kin);
            pins.trusted_until = is_trusted.then_some(end);
        });
        signs
    }

    async fn find_buffer(self: Arc<Self>, ino: Ino, read @ (thread, sign): (Thread, Sign)) {
        let own_calls = self.own_calls.clone();
        // The thread may have ended with its read, and its process has the same memory.
        let leader = thread.leader();
        let is_inheritor = |pins: &mut Pins| leader.is_some_and(|it| pins.inheritors.contains(&it));
        let may_guess = self.files.pins(ino, is_inheritor) != Some(true);
        let look = move |it: Thread| it.pinned_bytes(sign, (own_calls.device(), ino.0), may_guess);
        let find = move || look(thread).or_else(|| look(leader?));
        let bytes = self.looks().to_the_end(thread, find).await.unwrap_or_default();
        // Whoever waits for the doubt goes on only once the loss has been recorded.
        if let Some(Some((true, _doubt))) = self.files.pins(ino, |pins| pins.resolve(read, bytes)) {
            self.lose_read(ino, None);
        }
    }

    fn lose_read(&self, ino: Ino, handle: Option<Handle>) {
        tracing::warn!(
            "the kernel dropped pages of inode {ino} that a direct read may have been filling, so its \
             fsync fails; read into ordinary memory, and copy that to the mapping"
        );
        if let Some(handle) = handle.or_else(|| Some(self.files.mappable_for_writing(ino)?.0)) {
            let _ = self.filesystem.writes.note_refused(handle, Io(Cause::LostWrites));
        }
    }
}
