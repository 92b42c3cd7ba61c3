//! What a mount has written but not yet committed, racing other mounts' commits and its own readers.

use std::time::Duration;

use super::{Caller, Workload};
use crate::history::{Action, Appending, Commit, Manner, SECOND, now};

/// The kernel sends a write this long in several requests.
const LARGE_RECORD: u64 = (1 << 20) + 100_016;
/// Two pages and a little.
const PEERED_SIZE: u64 = 8_208;
const DELAY_MAX_MILLISECONDS: u64 = 300;

impl Workload {
    pub(in crate::client) fn logging(&mut self, caller: &mut Caller) {
        let is_large = self.random.u32(..25 * self.nodes) == 0;
        let size = if is_large { LARGE_RECORD } else { 16 * self.random.u64(1..400) };
        let commit = self.pick(&[Commit::Close, Commit::Close, Commit::Fsync, Commit::Synchronous]);
        let style = self.pick(&[
            Appending::Plain,
            Appending::Switched,
            Appending::ReadingBack,
            Appending::ClosingDups,
            Appending::Tidying,
        ]);
        // Under `O_DSYNC` it may be cut short, and the rest would be another record.
        let commit = if is_large { Commit::Close } else { commit };
        self.dawdle(caller);
        // A guest waits for a log whose owner is cut off, and then writes where its last records were.
        let is_guest = self.random.u32(..4) == 0;
        let owner = if is_guest { self.random.u32(..self.nodes) } else { self.choose_owner() };
        caller.call(&log_of(owner), Action::Append { size, commit, style });
        self.rest(20 * u64::from(self.nodes));
    }

    /// Keeps a log open for about as long as its mount waits before it commits the record unasked.
    pub(in crate::client) fn logging_slowly(&mut self, caller: &mut Caller) {
        let style = self.pick(&[Appending::Plain, Appending::ClosingDups, Appending::Flagged]);
        let size = 16 * self.random.u64(1..400);
        let delay = if self.random.bool() { self.random.u64(800..1_400) } else { 0 };
        caller.delay_commits(Duration::from_millis(delay));
        let action = Action::Append { size, commit: self.file_commit(), style };
        caller.call(&log_of(self.choose_owner()), action);
        self.rest(20 * u64::from(self.nodes));
    }

    pub(in crate::client) fn following(&mut self, caller: &mut Caller) {
        let log = log_of(self.choose_owner());
        let manner = self.pick(&[Manner::Followed, Manner::FollowedBySize]);
        for _ in 0..12 {
            caller.call(&log, Action::Read(manner.clone()));
            self.rest(20 * u64::from(self.nodes));
        }
        let other = self.pick(&[Manner::Plain, Manner::Held, Manner::Spliced, Manner::Mapped]);
        caller.call(&log, Action::STAT);
        for _ in 0..4 {
            caller.call(&log, Action::Read(other.clone()));
        }
        caller.call(&log, Action::Stat(Manner::Held));
    }

    /// No other thread looks at these files, so only Tarn can tell the kernel that one has changed.
    pub(in crate::client) fn peering(&mut self, caller: &mut Caller) {
        let path = format!("logs/peered{}", self.skewed(self.nodes.min(3)));
        let action = if self.node < self.nodes && self.random.u32(..4) == 0 {
            let commit = self.file_commit();
            Action::Overwrite { slot: 0, size: PEERED_SIZE, commit, closing_dups: false }
        } else {
            Action::Read(self.pick(&[Manner::SplicedBlindly, Manner::MappedEarlier]))
        };
        caller.call(&path, action);
        caller.call(&log_of(self.random.u32(..self.nodes)), Action::Read(Manner::SplicedBlindly));
        self.rest(30 * u64::from(self.nodes));
    }

    /// The everyday work, by a program that takes its time to close or sync.
    pub(in crate::client) fn dawdling(&mut self, caller: &mut Caller) {
        self.dawdle(caller);
        self.everyday(caller);
    }

    fn dawdle(&mut self, caller: &mut Caller) {
        caller.delay_commits(Duration::from_millis(self.random.u64(..DELAY_MAX_MILLISECONDS)));
    }

    /// The shared one, or the mount's own, whose lease it is likely to hold when it is cut off.
    fn choose_owner(&mut self) -> u32 {
        if self.random.bool() { 0 } else { self.node % self.nodes }
    }
}

fn log_of(owner: u32) -> String {
    format!("logs/generation{}/log{owner}", now() / SECOND / 4)
}
