//! Commits that stand in for a close, which the kernel will not send.
//!
//! They never wait for other mounts' kernels, so their callers may hold the file's pages.

use std::collections::BTreeSet;
use std::pin::pin;

use tarn_coordination::Transaction;
use tarn_format::{Attributes, Ino, ObjectId};

use super::Commits;
use super::record::{Prepared, write_record};
use crate::error::require;
use crate::marking::Commit;
use crate::open::{OpenFile, Seen};
use crate::pieces::{Piece, Pieces};
use crate::staged::Staged;
use crate::{Cause, Io, Result, inode};

/// A call is not parted from the earlier writes if it has more bytes than this in their packs.
const SHARED_BYTES_MAX: usize = 32 << 20;

impl Commits {
    /// Commits `ino`'s staged writes, unless they are part of a rewrite, whose own close is still to come. The caller
    /// sees to it that no `write()` call is half-way through.
    pub async fn commit_unattended(&self, ino: Ino) -> Result<()> {
        let Some(file) = self.context.open.file(ino) else { return Ok(()) };
        let _turn = file.turn.lock().await;
        if is_due(&file) {
            self.commit_in_turn(&file).await?;
            self.context.mount.hurry_unless_member();
        }
        Ok(())
    }

    /// The same while a `write()` call is half-way through, whose pieces alone stay staged. Returns false, and
    /// commits nothing, if they cannot be told or parted from the rest.
    pub async fn commit_around_call(&self, ino: Ino) -> Result<bool> {
        let Some(file) = self.context.open.file(ino) else { return Ok(true) };
        let _turn = file.turn.lock().await;
        if !is_due(&file) {
            return Ok(true);
        }
        let (earlier, mut call, room) = loop {
            let parts = file.staged.lock().split_at_call();
            match parts {
                None => return Ok(false),
                Some((earlier, _)) if earlier.changes_only_times() => return Ok(true),
                Some((earlier, call)) => {
                    match self.spiller.room_in_lanes(earlier.memory_bytes()).await {
                        Some(room) => break (earlier, call, room),
                        // What the call has written over is not spilled.
                        None if file.staged.lock().memory_bytes() == 0 => return Ok(false),
                        None => self.spiller.spill(&file)?,
                    }
                }
            }
        };
        self.context.require_writer(earlier.life)?;
        let packs = self.packs_of(&earlier).await?;
        // Once those packs are committed, upkeep may delete them with whatever no commit refers to.
        for pieces in [&mut call.positioned, &mut call.appended, &mut call.withheld] {
            if !self.take_out_of(&packs, pieces).await? {
                return Ok(false);
            }
        }
        let contents = earlier.in_memory();
        let prepared =
            Prepared { inline: self.encode(contents)?, _room: room, packs, next_generation: None };
        self.retake_token(&file).await?;
        if !self.commit_part(&file, (&earlier, &prepared), call).await? {
            return Ok(false);
        }
        self.context.mount.hurry_unless_member();
        self.spiller.bound_memory(&file).map(|()| true)
    }

    /// The packs that have any of the bytes of `staged`, with their sizes, once they are stored.
    async fn packs_of(&self, staged: &Staged) -> Result<Vec<(ObjectId, u64)>> {
        let spilled = || staged.positioned.spilled().chain(staged.appended.spilled());
        if spilled().next().is_none() {
            return Ok(Vec::new());
        }
        let mut packs = self.await_uploads(staged.uploads.clone()).await?;
        let used = spilled().map(|(_, chunk, _)| Ok(chunk.place()?.object));
        let used = used.collect::<Result<BTreeSet<_>>>()?;
        packs.retain(|(pack, _)| used.contains(pack));
        Ok(packs)
    }

    /// Brings those of `pieces` that are in `packs` back into memory, unless they are too many.
    async fn take_out_of(&self, packs: &[(ObjectId, u64)], pieces: &mut Pieces) -> Result<bool> {
        let (mount, packs) =
            (&self.context.mount, BTreeSet::from_iter(packs.iter().map(|it| it.0)));
        let shared = Vec::from_iter(pieces.spilled().filter_map(|(start, chunk, part)| {
            let place = chunk.place().ok().filter(|place| packs.contains(&place.object))?;
            Some((start, chunk.id, place, part))
        }));
        if shared.iter().map(|(.., part)| part.len()).sum::<usize>() > SHARED_BYTES_MAX {
            return Ok(false);
        }
        for (start, chunk, place, part) in shared {
            let content = mount.await_fetch(pin!(mount.reader().chunk(chunk, place))).await?;
            let bytes =
                content.as_ref().ok().and_then(|it| it.get(part)).ok_or(Io(Cause::Damaged))?;
            pieces.insert(start, Piece::Memory(bytes.to_vec()));
        }
        Ok(true)
    }

    /// Commits `earlier`, and leaves `call` staged. Returns false after a conflict, or if the token is lost again.
    ///
    /// The file's round and its charge go on, since it is not saved until the call is.
    async fn commit_part(
        &self,
        file: &OpenFile,
        (earlier, prepared): (&Staged, &Prepared),
        mut call: Staged,
    ) -> Result<bool> {
        let record = |transaction: &mut Transaction<'_>, now| {
            require(!transaction.has_lapsed_since(earlier.life), Cause::Lapsed)?;
            let old = inode::load(transaction, file.ino)?;
            let (inode, mut staged) = ((file.ino, &old), file.staged.lock());
            if !staged.has_token(staged.right_needed()) || !staged.fits(transaction, inode)? {
                return Ok(None);
            }
            let stamp = (self.context.host.random(), now);
            let attributes = write_record(transaction, inode, earlier, prepared, stamp)?;
            drop(staged);
            Ok(Some((attributes, self.context.unmark(transaction, file.ino, Commit::Partial)?)))
        };
        let mut finish = |(attributes, marks): (Attributes, _)| {
            self.context.open.marks.note_stored(marks);
            let mut staged = file.staged.lock();
            *file.seen.lock() = Seen::of(&attributes);
            staged.keep_only(std::mem::take(&mut call), attributes.version);
            let packs = BTreeSet::from_iter(prepared.packs.iter().map(|it| it.0));
            staged.uploads.retain(|upload| !packs.contains(&upload.pack));
        };
        let change = self.context.change_then(record, |it| it.map(&mut finish).is_some());
        self.context.committer_of(file.ino).run(change).await
    }
}

fn is_due(file: &OpenFile) -> bool {
    let staged = file.staged.lock();
    !staged.is_empty() && staged.cut != Some(0)
}
