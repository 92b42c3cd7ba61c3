//! Finding the processes that have inherited another's memory, and so its mappings.
//!
//! Their parents would not show that, since an orphan gets a new one. But a `fork` keeps the address at which the stack begins,
//! and an `exec` chooses another. That can be read without the lock on the process's memory.

use std::collections::HashSet;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{Status, Thread};
use crate::descriptors::look;

/// Ids are given out in turn, and are taken not to come round again within this time.
const ROUND_TIME_MIN: Duration = Duration::from_secs(10);
/// To try more ids than this takes longer than to list the processes.
const TRIES_MAX: u32 = 256;
/// A process shows by the time that this many more ids have been given out.
const SETTLED_IDS: u32 = 16;

/// Some processes' stacks, and how far the machine has been searched for others that have the same.
#[derive(Clone, Default)]
pub struct Kin {
    stacks: HashSet<u64>,
    /// Where the next search begins, for each stack that has been added since the last, and for the rest.
    starts: Vec<Start>,
    /// The last id at the last search. A process shows only a moment after it has its id, so each is tried twice.
    last_id: Option<u32>,
}

#[derive(Clone, Copy)]
struct Start {
    /// Those that are sought have later ids than this.
    after: u32,
    /// When that was given out.
    at: Instant,
}

/// All the machine's processes with their stacks, for the searches that begin too long ago to go by ids.
#[derive(Default)]
pub struct Births(Mutex<Option<(Start, Stacks)>>);

type Stacks = Arc<[(Thread, u64)]>;

impl Kin {
    /// Those of the process whose first thread is `leader`, and of which `waiting` waits for our reply.
    pub fn of(leader: Thread, waiting: Thread) -> Self {
        let stacks = HashSet::from_iter(Status::of(waiting).map(|it| it.program.stack));
        let age = leader.age().unwrap_or(ROUND_TIME_MIN).min(ROUND_TIME_MIN);
        let at = Instant::now().checked_sub(age).unwrap_or_else(Instant::now);
        Self { stacks, starts: vec![Start { after: leader.0, at }], last_id: None }
    }

    /// Seeks the kin of `other` too. A process whose stack is known is among those that are sought already.
    pub fn add(&mut self, other: Self) {
        if !other.stacks.is_subset(&self.stacks) {
            self.stacks.extend(other.stacks);
            self.starts.extend(other.starts);
        }
    }

    /// Takes over how far a copy has been `searched`, unless a stack has been added meanwhile.
    pub fn note_searched(&mut self, searched: Self) {
        if searched.stacks == self.stacks {
            *self = searched;
        }
    }

    /// The first threads of those that have been born since the last search, and of some that it has found. This can block.
    pub fn search(&mut self, births: &Births) -> Vec<Thread> {
        let (now, Some(last)) = (Instant::now(), last_id()) else { return Vec::new() };
        let Some(mut start) = self.starts.iter().copied().min_by_key(|it| it.at) else {
            return Vec::new();
        };
        let mut found = Vec::new();
        if start.after != last && now - start.at >= ROUND_TIME_MIN {
            let all;
            (start, all) = births.all(last);
            found.extend(all.iter().copied());
        }
        found.extend(born_between(start.after, last).into_iter().filter_map(with_stack));
        let after = if self.last_id.replace(last) == Some(last) { last } else { start.after };
        // A machine that never rests must not have the same ids tried for ever.
        self.starts = vec![match ids_between(after, last) > SETTLED_IDS {
            true => Start { after: last.saturating_sub(SETTLED_IDS), at: now },
            false => Start { after, at: now },
        }];
        found.retain(|(_, stack)| *stack != 0 && self.stacks.contains(stack));
        found.into_iter().filter_map(|(thread, _)| thread.leader()).collect()
    }
}

impl Births {
    fn all(&self, last: u32) -> (Start, Stacks) {
        let known = self.0.lock().clone().filter(|it| it.0.at.elapsed() < ROUND_TIME_MIN);
        known.unwrap_or_else(|| {
            let start = Start { after: last.saturating_sub(SETTLED_IDS), at: Instant::now() };
            let all = Thread::leaders().into_iter().filter_map(with_stack).collect();
            self.0.lock().insert((start, all)).clone()
        })
    }
}

/// How many ids follow `after` up to `last`, or more than any if they have come round.
fn ids_between(after: u32, last: u32) -> u32 {
    last.wrapping_sub(after)
}

/// The threads whose ids may be among those.
fn born_between(after: u32, last: u32) -> Vec<Thread> {
    let count = ids_between(after, last);
    if count <= TRIES_MAX {
        return (after + 1..=last).map(Thread).collect();
    }
    let mut leaders = Thread::leaders();
    leaders.retain(|it| ids_between(after, it.0) <= count);
    leaders
}

fn with_stack(thread: Thread) -> Option<(Thread, u64)> {
    // A look at one that is in `exec` would block, and it is losing its mappings anyway.
    thread.code_size().filter(|size| *size > 0)?;
    Some((thread, Status::of(thread)?.program.stack))
}

/// The last id that has been given out in our pid namespace.
fn last_id() -> Option<u32> {
    look(|| fs::read_to_string("/proc/loadavg"))?.split_whitespace().nth(4)?.parse().ok()
}
