//! One attempt at one operation: reads and writes of keys, each of which implies a lease.
//!
//! A missing lease does not stop the attempt. It runs on against a view that may be stale, so that
//! it can ask for all its keys at once, and is then thrown away.

#[cfg(test)]
mod tests;

use bytes::Bytes;
use tarn_format::{
    ChunkId, InlineChunk, Ino, Key, KeyRange, Kind, Part, Place, Seat, Tally, Value, WriterId,
};
use tarn_index::Miss;
use tokio::sync::oneshot;

use super::holdings::{Holdings, Tenure};
use super::in_use::{Registry, Stake};
use super::record::Record;
use super::view::{Generation, View};
use super::writer::{Life, Stint, Writer};
use crate::lease::{Lease, Mode, is_leased};
use crate::message::Roster;

/// A scan for no more keys than this is remembered.
const SHORT_SCAN_KEYS: usize = 8;

/// The attempt cannot go on. Pass this up, and the operation will be run again or failed.
#[derive(Clone, Copy, Debug)]
pub struct Incomplete(pub(super) ());

/// Where a chunk's bytes are.
#[derive(Clone, Debug)]
pub enum ChunkSource {
    /// Here, as a frame: its batch is not yet durable.
    Frame(Bytes),
    /// In the store.
    Stored(Place),
}

/// An operation's access to the keys. Its writes take effect together, if it returns `Ok`.
pub struct Transaction<'a> {
    pub(super) view: &'a View,
    pub(super) holdings: &'a Holdings,
    pub(super) writer: &'a Writer,
    pub(super) roster: &'a Roster,
    pub(super) in_use: &'a Registry,
    /// The files whose write tokens have been recalled for this operation.
    pub(super) recalled: &'a [Ino],
    pub(super) has_leases: bool,
    pub(super) may_write: bool,
    pub(super) has_lapsed: bool,
    pub(super) life: Life,
    pub(super) effects: Effects,
}

/// What an attempt did, and what it lacked.
#[derive(Default)]
pub(super) struct Effects {
    pub(super) leases: Vec<Lease>,
    pub(super) lacks_lease: bool,
    pub(super) awaits_strays: bool,
    /// Whether it needs a key that a call in flight has written.
    pub(super) awaits_call: bool,
    pub(super) miss: Option<Miss>,
    pub(super) is_damaged: bool,
    pub(super) writes: bool,
    /// Whether its leases are for a change that is yet to come.
    pub(super) prepares: bool,
    pub(super) record: Record,
    pub(super) ends_tenure: bool,
    pub(super) is_reversible: bool,
    pub(super) is_awaited: bool,
    pub(super) needs_copy: bool,
    pub(super) inodes_created: u32,
    pub(super) changed_file: Option<Ino>,
    pub(super) given_away: Vec<Ino>,
    pub(super) has_news_for_all: bool,
    pub(super) watches: Vec<(Key, oneshot::Sender<()>)>,
    pub(super) last_scan: Option<ShortScan>,
}

/// What a scan has found, which may answer the next.
///
/// A scan steps over every deleted key on its way. An operation that looks up each of many small ranges of a file
/// would otherwise step over the same ones each time, for long enough to have its mount suspended.
pub(super) struct ShortScan {
    range: KeyRange,
    found: Vec<(Key, Bytes)>,
    /// Whether the range has no other keys.
    is_whole: bool,
}

impl ShortScan {
    fn answer(&self, range: &KeyRange, limit: usize) -> Option<Vec<(Key, Bytes)>> {
        let rest = &self.found[self.found.partition_point(|(key, _)| *key < range.start)..];
        let is_within = self.range.start <= range.start && self.range.end == range.end;
        (is_within && (self.is_whole || rest.len() >= limit))
            .then(|| rest[..rest.len().min(limit)].to_vec())
    }
}

impl Effects {
    fn lacks_anything(&self) -> bool {
        let waits = self.lacks_lease || self.awaits_strays || self.awaits_call;
        waits || self.miss.is_some() || self.is_damaged
    }

    /// Whether the attempt had all that it needed, and leaves nothing to be done.
    pub(super) fn is_plain_read(&self) -> bool {
        !self.lacks_anything() && !self.writes && !self.prepares && self.watches.is_empty()
    }
}

impl Transaction<'_> {
    /// The value of `key`.
    pub fn get<T: Value>(&mut self, key: &Key) -> Result<Option<T>, Incomplete> {
        self.get_bytes(key)?.map(|bytes| self.decode(key, &bytes)).transpose()
    }

    /// The latest value of `key` that this mount knows of. It takes no lease, so there may be a later one.
    pub fn glimpse<T: Value>(&mut self, key: &Key) -> Result<Option<T>, Incomplete> {
        self.read(key)?.map(|bytes| self.decode(key, &bytes)).transpose()
    }

    /// The value of `key`, undecoded.
    pub fn get_bytes(&mut self, key: &Key) -> Result<Option<Bytes>, Incomplete> {
        if let Some(written) = self.effects.record.changes.get(key) {
            return Ok(written.clone());
        }
        self.lease(key, Mode::Shared);
        self.read(key)
    }

    fn read(&mut self, key: &Key) -> Result<Option<Bytes>, Incomplete> {
        self.writer.outbox.note_read(key..=key);
        self.view.get(key).map_err(|miss| self.missed(miss))
    }

    /// The first `limit` keys in `range`, which lies within one family of one inode, as they were
    /// before this transaction. A lease on a directory's names also covers those that are absent.
    pub fn scan(
        &mut self,
        range: &KeyRange,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, Incomplete> {
        let ino = range.start.ino();
        if Key::family(ino, Part::Entry(b"")).contains(&range.start) {
            self.need(range.clone(), Mode::Shared);
        } else {
            self.lease(&Key::first_of(ino), Mode::Shared);
        }
        if let Some(found) = self.effects.last_scan.as_ref().and_then(|it| it.answer(range, limit))
        {
            return Ok(found);
        }
        let found = self.view.scan(range, limit).map_err(|miss| self.missed(miss))?;
        match found.last().filter(|_| found.len() == limit) {
            Some((last, _)) => self.writer.outbox.note_read(&range.start..=last),
            None if limit == 0 || range.is_empty() => {}
            None => self.writer.outbox.note_read(&range.start..&range.end),
        }
        if limit <= SHORT_SCAN_KEYS {
            let (range, is_whole) = (range.clone(), found.len() < limit);
            self.effects.last_scan = Some(ShortScan { range, found: found.clone(), is_whole });
        }
        Ok(found)
    }

    /// Whether this mount could read `range` without asking for a lease.
    pub fn has_lease_on(&self, range: &KeyRange) -> bool {
        self.holdings.covers(range, Mode::Shared)
    }

    /// Decodes what a scan found.
    pub fn decode<T: Value>(&mut self, key: &Key, bytes: &[u8]) -> Result<T, Incomplete> {
        T::decode(bytes).map_err(|_| self.damaged(key))
    }

    /// Every seat's tally for `directory`. They are fresh only under a lease on its names.
    pub fn tallies(&mut self, directory: Ino) -> Result<Vec<Tally>, Incomplete> {
        let range = Key::family(directory, Part::Tally(Seat(0)));
        let mut found = self.scan(&range, Seat::COUNT.into())?;
        let written = self
            .effects
            .record
            .changes
            .range(range)
            .filter_map(|(key, tally)| Some((key, tally.as_ref()?)));
        for (key, tally) in written {
            found.retain(|(older, _)| older != key);
            found.push((key.clone(), tally.clone()));
        }
        found.iter().map(|(key, bytes)| self.decode(key, bytes)).collect()
    }

    /// Where to read a chunk that one of `ino`'s extents uses.
    pub fn chunk(&mut self, ino: Ino, chunk: ChunkId) -> Result<ChunkSource, Incomplete> {
        if let Some(frame) = self.view.frame(chunk) {
            return Ok(ChunkSource::Frame(frame));
        }
        let key = Key::new(ino, Part::Chunk(chunk));
        self.get(&key)?.map(ChunkSource::Stored).ok_or_else(|| self.damaged(&key))
    }

    /// Whether [`Self::chunk`] would find it.
    pub fn has_chunk(&mut self, ino: Ino, chunk: ChunkId) -> Result<bool, Incomplete> {
        Ok(self.view.frame(chunk).is_some()
            || self.get_bytes(&Key::new(ino, Part::Chunk(chunk)))?.is_some())
    }

    /// Sets `key`. Changing an inode's extents, target or extended attributes must also set its
    /// attributes, which stand for them.
    pub fn put(&mut self, key: Key, value: &impl Value) {
        self.put_bytes(key, Some(value.encode()));
    }

    /// Removes `key`.
    pub fn delete(&mut self, key: Key) {
        self.put_bytes(key, None);
    }

    /// Takes the lease that a change of `key` would need, and changes nothing. Until that change comes, the attempt's
    /// leases go only to a mount that needs those very keys.
    pub fn claim(&mut self, key: &Key) {
        self.effects.prepares = true;
        self.lease(key, Mode::Exclusive);
    }

    /// Sets or removes `key`.
    pub fn put_bytes(&mut self, key: Key, value: Option<Bytes>) {
        self.lease(&key, Mode::Exclusive);
        self.effects.writes = true;
        self.effects.record.changes.insert(key, value);
    }

    /// Stores a chunk of `ino` in the same PUT as this transaction's changes.
    pub fn attach(&mut self, ino: Ino, id: ChunkId, frame: Bytes) {
        let length = frame.len().try_into().expect("chunks are far below 4 GiB");
        self.effects.record.chunks.push((InlineChunk { ino, id, length }, frame));
    }

    /// Notes that this changes `file`'s bytes, and so its attributes. Returns whether another mount may
    /// have seen the file since they last changed. If so, settling it alerts the others.
    pub fn change_bytes(&mut self, file: Ino) -> bool {
        self.effects.changed_file = Some(file).filter(|_| !self.holdings.is_private(file));
        self.effects.changed_file.is_some()
    }

    /// Notes that this commits writes to `file`, which its present `version` lacks, in case [a lapse takes it](super::Mount::hand_over_losses).
    /// They are `told` if a program in no run has made or seen them.
    pub fn note_commit(&mut self, file: Ino, version: u64, is_told: bool) {
        self.effects.record.has_told_writes |= is_told;
        self.effects.record.commits.push((file, version));
    }

    /// Whether no other mount can have seen `file` since its bytes last changed.
    pub fn is_private(&self, file: Ino) -> bool {
        self.holdings.is_private(file)
    }

    /// Has other mounts give their kernels the attributes with which this leaves `ino`.
    pub fn announce_attributes(&mut self, ino: Ino, kind: Kind) {
        if !self.holdings.is_unshared(ino) {
            self.effects.given_away.push(ino);
            self.effects.has_news_for_all |= kind != Kind::File;
        }
    }

    /// Has this change taken back if its call runs out of time before anybody can have acted on it. Otherwise the call
    /// [waits](Self::await_outcome). It may make one inode, and must neither free one nor change a file's bytes.
    pub fn undo_on_failure(&mut self) {
        self.effects.is_reversible = true;
        self.await_outcome();
    }

    /// Has a program's call wait, beyond its deadline, until it is known whether this change stands.
    pub fn await_outcome(&mut self) {
        self.effects.is_awaited = true;
    }

    /// Has the call wait for this change's second copy even in a burst, towards which it does not count.
    pub fn await_copy(&mut self) {
        self.effects.needs_copy = true;
    }

    /// Tells upkeep that about `bytes` of stored data have become useless.
    pub fn note_freed(&mut self, bytes: u64) {
        self.effects.record.freed_bytes += bytes;
    }

    /// How many runs the index has.
    pub fn run_count(&self) -> usize {
        self.view.index.run_count()
    }

    /// An inode number that has never been used; `None` after three billion from one mount.
    pub fn new_ino(&mut self) -> Option<Ino> {
        let ino = self.writer.fresh_ino(self.effects.inodes_created)?;
        self.effects.inodes_created += 1;
        Some(ino)
    }

    /// Succeeds only if this attempt is the one that counts. An operation calls it after its last
    /// read or write, before changing anything outside the transaction, and must then return `Ok`. But one that has written
    /// a key may yet be voided, and so leaves such changes to [`Mount::transact_then`](super::Mount::transact_then).
    pub fn confirm(&self) -> Result<(), Incomplete> {
        // This must fail for every reason for which `Shared::attempt` throws an attempt away.
        let effects = &self.effects;
        if effects.lacks_anything() || (effects.writes && !self.may_write) {
            Err(Incomplete(()))
        } else {
            Ok(())
        }
    }

    /// Confirms the attempt, and takes a stake in this mount's right to write.
    pub fn confirm_with_stake(&mut self) -> Result<Stake, Incomplete> {
        self.effects.writes = true;
        self.confirm().map(|()| self.in_use.stake(None))
    }

    /// Confirms the attempt, and takes a stake in a lock on `file`.
    pub fn confirm_with_lock(&mut self, file: Ino) -> Result<Stake, Incomplete> {
        self.effects.writes = true;
        self.confirm().map(|()| self.in_use.stake(Some(file)))
    }

    /// A future that ends when `key`, which has been read, may have changed, or a writer has gone.
    pub fn watch(&mut self, key: Key) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.effects.watches.push((key, sender));
        async { _ = receiver.await }
    }

    /// This mount's id.
    pub fn writer(&self) -> WriterId {
        self.writer.id
    }

    /// Its present stint.
    pub fn stint(&self) -> Stint {
        self.writer.stint()
    }

    /// This mount's seat, whose tallies it alone writes.
    pub fn seat(&self) -> Seat {
        self.writer.seat
    }

    /// Whether `writer`'s locks still count, as they do for as long as it could resume. If `writer` may have been sealed without knowing it
    /// yet, the attempt waits until its read lease has run out.
    pub fn is_member(&mut self, writer: WriterId) -> bool {
        let is_member = self.roster.lists(writer);
        self.effects.awaits_strays |= !is_member && self.roster.has_strays;
        is_member
    }

    /// Whether `writer` is mounted, and neither suspended nor gone. This never waits.
    pub fn is_live(&self, writer: WriterId) -> bool {
        self.roster.members.iter().any(|(member, _)| *member == writer)
    }

    /// Whether `writer` is at work, or any steward could still let it resume, even if it is thought to have crashed.
    pub fn is_listed(&self, writer: WriterId) -> bool {
        self.roster.lists(writer)
    }

    /// Whether any writer is not at work, and could still resume.
    pub fn has_absent_writers(&self) -> bool {
        !self.roster.suspended.is_empty() || !self.roster.revivable.is_empty()
    }

    /// Whether `writer` is suspended, and is not thought to have crashed.
    pub fn may_resume(&self, writer: WriterId) -> bool {
        self.roster.may_resume(writer)
    }

    /// The present tenure. A mount that polls the store holds no real leases, and has none. Nor has a call from
    /// which anything is withheld, since it must read for itself whatever it relies on.
    pub fn tenure(&self) -> Option<Tenure> {
        (self.has_leases && !self.writer.outbox.is_withholding()).then_some(self.holdings.tenure)
    }

    /// Has this transaction's changes end the present tenure.
    pub fn end_tenure(&mut self) {
        self.effects.ends_tenure = true;
    }

    /// The mount's present life.
    pub fn life(&self) -> Life {
        self.life
    }

    /// How often this mount has lapsed.
    pub fn lapses(&self) -> u64 {
        self.life.0 + u64::from(self.has_lapsed)
    }

    /// Whether the locks and the right to write that this mount had in `life` are lost.
    pub fn has_lapsed_since(&self, life: Life) -> bool {
        self.has_lapsed || life != self.life
    }

    /// Whether the last change to `ino` is durable, so that no lapse can take it back.
    pub fn is_saved(&self, ino: Ino) -> bool {
        self.is_key_saved(&Key::first_of(ino))
    }

    /// The same for any key.
    pub fn is_key_saved(&self, key: &Key) -> bool {
        !self.view.last_write(key).is_some_and(|last| self.writer.outbox.holds(last))
    }

    /// The index that this attempt reads.
    pub fn generation(&self) -> Generation {
        self.view.generation
    }

    fn lease(&mut self, key: &Key, mode: Mode) {
        match key.part() {
            _ if !is_leased(key) => {}
            Some(Part::Entry(_) | Part::Locks | Part::Unsaved) => self.need(key.alone(), mode),
            _ => self.need(Key::first_of(key.ino()).alone(), mode),
        }
    }

    pub(super) fn need(&mut self, range: KeyRange, mode: Mode) {
        let known = self.effects.leases.iter_mut().find(|lease| lease.range == range);
        if known.as_ref().is_some_and(|lease| lease.mode >= mode) {
            return;
        }
        self.effects.awaits_call |= self.writer.in_flight.has_written(&range);
        self.effects.lacks_lease |= !self.holdings.covers(&range, mode);
        match known {
            Some(lease) => lease.mode = mode,
            None => self.effects.leases.push(Lease { range, mode }),
        }
    }

    fn missed(&mut self, miss: Miss) -> Incomplete {
        self.effects.miss = Some(miss);
        Incomplete(())
    }

    /// Fails the operation, because the value of `key` is not what it should be.
    pub fn damaged(&mut self, key: &Key) -> Incomplete {
        if !self.effects.lacks_lease {
            tracing::error!("the value of {key:?} is missing or damaged");
        }
        self.effects.is_damaged = true;
        Incomplete(())
    }
}
