//! What a file's list of locks remembers for a writer that is absent.
//!
//! That writer may have taken a lock and not stored it. It can take the lock again only if nobody has held
//! a conflicting one meanwhile, even for a moment. So each lock that is taken during an absence leaves a
//! *trace* in the list, which is as durable as the lock and needs no steward to remember it.

use std::collections::BTreeMap;

use tarn_format::{BatchId, FileLock, WriterId};

use super::transaction::Transaction;

/// More traces than this are merged into a few that cover them all.
const TRACES_MAX: usize = 32;

impl Transaction<'_> {
    /// The traces and the counter that end a file's list of locks, when that replaces `previous` and
    /// this mount has `taken` these locks.
    pub fn end_of_locks(&self, previous: &[FileLock], taken: &[FileLock]) -> Vec<FileLock> {
        let counter = self.counter_after(previous);
        let has_revivable = self.roster.has_revivable;
        let are_needed = has_revivable || self.roster.absent.iter().any(|it| !it.has_lapsed);
        let mut traces: Vec<_> =
            previous.iter().copied().filter(|lock| are_needed && lock.is_trace()).collect();
        if traces.len() > TRACES_MAX {
            traces = merge(traces, &counter);
        }
        if has_revivable || self.is_anybody_absent() {
            let new = taken.iter().map(|lock| lock.trace(&counter));
            let is_repeated = |old: FileLock| new.clone().any(|it| it == old);
            traces.retain(|old| !is_repeated(FileLock { owner: counter.owner, ..*old }));
            traces.extend(new);
        }
        traces.push(counter);
        traces
    }

    /// A compaction removes a list that holds no lock, and a suspended mount may remember any count that
    /// it had. So a new list starts its count at a number that stands for this writer and batch.
    fn counter_after(&self, previous: &[FileLock]) -> FileLock {
        let BatchId { writer, sequence } = self.writer.outbox.open_id();
        let start = (u64::from(writer.0) << 32 ^ sequence).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let counter = FileLock::counter_after(previous);
        if previous.is_empty() { FileLock { owner: start, ..counter } } else { counter }
    }
}

/// One trace for each kind of lock among `traces`, which spans all of that kind and names no holder.
fn merge(traces: Vec<FileLock>, counter: &FileLock) -> Vec<FileLock> {
    let mut spans = BTreeMap::new();
    for trace in traces {
        let span = spans.entry((trace.family, trace.exclusive)).or_insert(trace);
        (span.first, span.last) = (span.first.min(trace.first), span.last.max(trace.last));
    }
    let unnamed = |span| FileLock { writer: WriterId::default(), ..span }.trace(counter);
    spans.into_values().map(unnamed).collect()
}
