//! Leaving the table to an heir.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use minicbor::{Decode, Encode};
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_fs::Handle;
use tarn_linux::threads::Thread;
use tarn_mirror::{Access, Nodes};

use super::lock_owners::OwnerName;
use super::{Closing, Holders, OpenFile, OpenFiles};

#[derive(Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct FileRecord {
    #[n(0)] pub(crate) ino: Ino,
    #[n(1)] reads: bool,
    #[n(2)] writes: bool,
    #[n(3)] is_direct: bool,
    #[n(4)] is_synchronous: bool,
    #[n(5)] opener: Option<u32>,
    #[n(6)] user: u32,
    #[n(7)] lock_owners: Vec<OwnerName>,
    #[n(8)] named_after: Option<Ino>,
    #[n(9)] has_read_header: bool,
    #[n(10)] is_locked_as_database: bool,
    #[n(11)] is_polled_by_ring: Option<bool>,
    /// The thread whose `open` may have yet to empty the file.
    #[n(12)] opening: Option<u32>,
    /// A thread that has written through it.
    #[n(13)] writer: Option<u32>,
    #[n(15)] is_lmdb_lock_file: Option<bool>,
    #[n(16)] is_in_sandbox: Option<bool>,
    // 23 has been used.
}

impl FileRecord {
    /// See [`OpenFile::is_database`].
    pub(crate) fn is_database(&self) -> bool {
        self.has_read_header || self.is_locked_as_database
    }
}

impl OpenFiles {
    /// Call this before a lock is asked for through `handle`, after it has lost an owner, and once it is known for a database's.
    pub(crate) fn record(&self, handle: Handle, file: &OpenFile) {
        if !self.estate().is_kept() {
            return;
        }
        // Every field is named, so that a new one cannot be forgotten.
        let OpenFile {
            ino,
            lock_owners,
            holders,
            has_read_header,
            is_locked_as_database,
            is_lmdb_lock_file,
            named_after,
            access,
            is_synchronous,
            is_polled_by_ring,
            opened_by,
            closing,
            // They are about staged writes, which are committed first or else fail this handle.
            left_open: _,
            is_commit_due: _,
            has_write_failed: _,
            is_blank_draft: _,
            has_close_failed: _,
            has_failed_unheard: _,
            onlooker: _,
            // They are about calls under way. One that has been saved ahead has a record of its own.
            created_by: _,
            write_calls: _,
            bypass: _,
            // What they have yet to unlock has a record of its own.
            unfinished_unlocks: _,
            // An heir starts them from the value that trusts least.
            has_read_start: _,
            open_since: _,
            opened_after: _,
        } = file;
        let (opener, user, writer) = {
            let holders = holders.lock();
            (holders.opener(), holders.user(), holders.last_writer())
        };
        let opening = opened_by.filter(|thread| self.being_opened(*ino, *thread) == Some(handle));
        let (Access { reads, writes, is_direct }, owners) = (*access, lock_owners.lock());
        self.estate().put(Section::File, handle.0, || FileRecord {
            ino: *ino,
            reads,
            writes,
            is_direct,
            is_synchronous: *is_synchronous,
            opener: opener.map(|Thread(id)| id),
            user,
            lock_owners: owners.keys().copied().collect(),
            is_lmdb_lock_file: Some(is_lmdb_lock_file.load(Relaxed)),
            is_in_sandbox: Some(*closing.lock() == Closing::Withheld),
            named_after: *named_after,
            has_read_header: has_read_header.load(Relaxed),
            is_locked_as_database: is_locked_as_database.load(Relaxed),
            is_polled_by_ring: Some(is_polled_by_ring.load(Relaxed)),
            writer: writer.map(|Thread(id)| id),
            opening: opening.map(|Thread(id)| id),
        });
    }

    /// Call this once the release of `handle` is over.
    pub(crate) fn record_end(&self, handle: Handle) {
        self.releasing.lock().remove(&handle);
        self.failed_unheard.lock().remove(&handle);
        self.estate().remove(Section::File, handle.0);
    }

    pub(crate) fn bequeath(&self) {
        let Self {
            files,
            releasing,
            has_declined_polls,
            // Only their twins, pins and announced appends outlast the calls under way.
            inodes: _,
            twin_room: _,
            // They end with this daemon.
            is_stopping: _,
            failed_unheard: _,
            released: _,
            oversight: _,
            by_inode: _,
            has_had_sandbox: _,
        } = self;
        if has_declined_polls.load(Relaxed) {
            self.note_polls_declined();
        }
        for table in [files, releasing] {
            let files = table.lock().clone();
            files.into_iter().for_each(|(handle, file)| self.record(handle, &file));
        }
        self.inodes().into_iter().for_each(|ino| _ = self.twins(ino, |twins| twins.bequeath()));
        self.inodes().into_iter().for_each(|ino| self.bequeath_sandbox_appends(ino));
        let with_pins = self.inodes().into_iter().filter(|ino| self.has_pins(*ino));
        with_pins.for_each(|ino| _ = self.pins(ino, |pins| pins.record()));
    }

    /// Notes that the kernel sends no more POLLs, to this daemon or a later one.
    pub(super) fn note_polls_declined(&self) {
        self.has_declined_polls.store(true, Relaxed);
        self.estate().put(Section::DeclinedPolls, (), || ());
    }

    /// Adds one of a predecessor's files. It also returns those who may have a lock through it.
    pub(crate) fn reopen(
        &self,
        nodes: &Nodes,
        handle: Handle,
        record: FileRecord,
    ) -> (Arc<OpenFile>, Vec<OwnerName>) {
        let FileRecord { ino, reads, writes, is_direct, opener, user, .. } = record;
        let access = Access { reads, writes, is_direct };
        let mut holders = Holders::new(opener.map(Thread), user, false);
        record.writer.inspect(|id| _ = holders.note_bytes(Thread(*id)));
        let file = Arc::new(OpenFile {
            is_lmdb_lock_file: record.is_lmdb_lock_file.unwrap_or_default().into(),
            has_read_header: record.has_read_header.into(),
            is_locked_as_database: record.is_locked_as_database.into(),
            is_polled_by_ring: record.is_polled_by_ring.unwrap_or_default().into(),
            named_after: record.named_after,
            is_synchronous: record.is_synchronous,
            closing: match record.is_in_sandbox {
                Some(true) => Closing::Withheld.into(),
                _ => Closing::InDoubt.into(),
            },
            opened_by: record.opening.map(Thread),
            ..OpenFile::new(ino, access, holders, nodes.open(ino, access), self.open(ino, access))
        });
        self.enter(handle, &file);
        file.opened_by.inspect(|thread| self.note_opening(ino, *thread, handle));
        if file.is_in_sandbox() {
            self.note_sandbox(ino);
        }
        (file, record.lock_owners)
    }

    /// Takes over the twins of the files that have been reopened. Returns the files that had others too.
    pub(crate) fn inherit_twins(&self) -> Result<BTreeSet<Ino>, Unreadable> {
        for (id @ Id(ino, start), record) in self.estate().take(Section::Twin)? {
            if self.twins(Ino(ino), |twins| twins.inherit(start, record)).is_none() {
                self.estate().remove(Section::Twin, id);
            }
        }
        let missing = self.estate().take::<()>(Section::MissingTwins)?;
        let spared = self.twin_room.spared.lock();
        Ok(missing
            .into_keys()
            .map(|Id(ino, _)| Ino(ino))
            .filter(|it| !spared.contains(it))
            .collect())
    }

    /// Takes over what is in no file's record. Call this once they have been reopened.
    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        let declined = self.estate().take_one::<()>(Section::DeclinedPolls)?;
        self.has_declined_polls.store(declined.is_some(), Relaxed);
        for (id @ Id(ino, _), suspects) in self.estate().take(Section::Suspects)? {
            if self.pins(Ino(ino), |pins| pins.inherit(suspects)).is_none() {
                self.estate().remove(Section::Suspects, id);
            }
        }
        for (id @ Id(_, handle), call) in self.estate().take(Section::SavedCall)? {
            match self.get(Handle(handle)) {
                Ok(file) => file.write_calls.inherit(Handle(handle), call),
                Err(_) => self.estate().remove(Section::SavedCall, id),
            }
        }
        self.inherit_sandbox_appends()
    }

    pub(super) fn estate(&self) -> &Estate {
        &self.twin_room.estate
    }
}
