//! Writing a table.

use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::{Release, SeqCst};

use crate::records::{Inode, Name, Value};
use crate::table::{CHAINS, Identity, Table, header, record, words_of};

/// The one writer of a table. Each change can be seen by every processor when its method returns.
pub struct Writer<'a> {
    table: Table<'a>,
    /// Where the next record goes.
    end: usize,
}

impl<'a> Writer<'a> {
    /// The size of a table that has no record.
    pub const EMPTY_BYTES: usize = CHAINS.end * 8;
    /// No record is larger, since a name has at most 255 bytes.
    pub const RECORD_BYTES_MAX: usize = (record::VALUE + Name::WORDS) * 8 + 256;

    /// Begins `table`, which is all zeros.
    pub fn new(table: Table<'a>, Identity { device, root, secret }: Identity) -> Self {
        let writer = Self { table, end: CHAINS.end };
        writer.store(header::GENERATION, secret[1]);
        writer.store(header::DEVICE, u64::from(device.0) << 32 | u64::from(device.1));
        writer.store(header::ROOT, root);
        header::SECRET.into_iter().zip(secret).for_each(|(at, word)| writer.store(at, word));
        writer
    }

    /// What has been written.
    pub fn table(&self) -> Table<'_> {
        self.table
    }

    /// The table counts only while this has a thread's id.
    pub fn owner(&self) -> &'a AtomicU64 {
        self.table.word(header::OWNER)
    }

    /// How much of the table is in use. The caller sees to it that there is room for each new record.
    pub fn bytes_used(&self) -> usize {
        self.end * 8
    }

    /// Lets the records be believed until then, in nanoseconds of `CLOCK_BOOTTIME`.
    pub fn set_deadline(&mut self, deadline: u64) {
        self.table.word(header::DEADLINE).store(deadline, SeqCst);
    }

    /// Drops every record, and the deadline.
    pub fn clear(&mut self) {
        self.set_deadline(0);
        CHAINS.for_each(|at| self.store(at, 0));
        // A reader that begins after this can reach no old record.
        self.table.word(header::GENERATION).fetch_add(1, SeqCst);
        self.end = CHAINS.end;
    }

    /// Sets what is known of `ino`.
    pub fn set_inode(&mut self, ino: u64, inode: Inode) {
        self.set(ino, b"", inode);
    }

    /// Sets what is known of `name` in `directory`.
    pub fn set_name(&mut self, directory: u64, name: &[u8], value: Name) {
        if (1..=255).contains(&name.len()) {
            self.set(directory, name, value);
        }
    }

    fn set<V: Value>(&mut self, ino: u64, name: &[u8], mut value: V) {
        let value = value.words().iter().copied();
        if let Some(at) = self.table.find::<V>(ino, name) {
            let sequence = self.table.word(at + record::SEQUENCE);
            sequence.fetch_add(1, SeqCst);
            value.zip(at + record::VALUE..).for_each(|(word, at)| self.store(at, word));
            sequence.fetch_add(1, SeqCst);
            return;
        }
        let (chain, start) = (self.table.chain_of(ino, name), self.end);
        let head: [_; record::VALUE] = [self.table.load(chain), ino, name.len() as u64, 0];
        for word in head.into_iter().chain(value).chain(words_of(name)) {
            assert!(self.end < Table::WORDS, "the caller has made room");
            self.store(self.end, word);
            self.end += 1;
        }
        self.table.word(chain).store(start as u64, SeqCst);
    }

    fn store(&self, at: usize, word: u64) {
        self.table.word(at).store(word, Release);
    }
}
