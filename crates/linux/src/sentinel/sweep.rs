//! Dropping files' pages while nobody answers the kernel's requests.
//!
//! The kernel drops pages in order. It waits for one that a request has locked, and for a changed one to be
//! written back. So a notification can stop at any page, and does not say at which.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, JoinHandle, ThreadId};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::param::page_size;

use crate::dentry::NodeId;
use crate::notifier::message_to_drop;
use crate::threads::OwnThread;

const LOOK_INTERVAL: Duration = Duration::from_micros(100);
const THREADS_MAX: usize = 512;

/// What to do about the pages behind one that a notification is waiting for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum HoldUps {
    /// Leave them to that notification, whose wait is about to end.
    Wait,
    GoRound,
}

/// The threads that send the notifications. They go on if this is dropped.
pub(super) struct Sweep(Vec<JoinHandle<()>>, Arc<Mutex<Work>>);

#[derive(Default)]
struct Work {
    left: VecDeque<Stretch>,
    /// How many have been begun.
    count: usize,
    /// Those that have been begun, but have not been seen to end or to be held up.
    running: HashMap<ThreadId, (Arc<OwnThread>, Stretch)>,
}

#[derive(Clone, PartialEq, Eq)]
struct Stretch {
    node: NodeId,
    bytes: Range<u64>,
}

impl Sweep {
    /// Returns once every notification has ended or is held up, or no more threads can be had.
    pub(super) fn begin(nodes: impl IntoIterator<Item = NodeId>, hold_ups: HoldUps) -> Self {
        let left = nodes.into_iter().map(|node| Stretch { node, bytes: 0..i64::MAX as u64 });
        let work = Arc::new(Mutex::new(Work { left: left.collect(), ..Work::default() }));
        let (mut threads, mut last_count) = (Vec::<JoinHandle<()>>::new(), 0);
        loop {
            note_hold_ups(&work, hold_ups);
            let (is_all_begun, is_running, count) = {
                let work = work.lock();
                (work.left.is_empty(), !work.running.is_empty(), work.count)
            };
            if is_all_begun && !is_running {
                return Self(threads, work);
            }
            if !is_all_begun && std::mem::replace(&mut last_count, count) == count {
                threads.retain(|thread| !thread.is_finished());
                let shared = work.clone();
                let start = || thread::Builder::new().spawn(move || send_all(&shared)).ok();
                match (threads.len() < THREADS_MAX).then(start).flatten() {
                    Some(thread) => threads.push(thread),
                    None if is_running => {}
                    None => return Self(threads, work),
                }
            }
            thread::sleep(LOOK_INTERVAL);
        }
    }

    /// Whether there are pages that no thread has come to.
    pub(super) fn is_behind(&self) -> bool {
        !self.1.lock().left.is_empty()
    }

    pub(super) fn is_over(&self) -> bool {
        self.0.iter().all(JoinHandle::is_finished)
    }

    /// Waits for the notifications, which the end of the process could cut short.
    pub(super) fn finish(self) {
        self.0.into_iter().for_each(|thread| _ = thread.join());
    }
}

fn note_hold_ups(work: &Mutex<Work>, hold_ups: HoldUps) {
    let running = work.lock().running.clone();
    for (id, (_, stretch)) in running.into_iter().filter(|(_, (thread, _))| thread.is_held_up()) {
        let mut work = work.lock();
        if work.running.get(&id).is_some_and(|(_, present)| *present == stretch) {
            work.running.remove(&id);
            work.left.extend(stretch.rest().filter(|_| hold_ups == HoldUps::GoRound));
        }
    }
}

fn send_all(work: &Mutex<Work>) {
    let (id, this) = (thread::current().id(), Arc::new(OwnThread::current()));
    let next = || {
        let mut work = work.lock();
        work.running.remove(&id);
        let stretch = work.left.pop_front()?;
        work.count += 1;
        work.running.insert(id, (this.clone(), stretch.clone()));
        Some(stretch)
    };
    while let Some(Stretch { node, bytes }) = next() {
        // It fails if the kernel no longer has the file, or the connection has ended.
        let _ = rustix::io::write(io::stdin(), &message_to_drop(node, bytes));
    }
}

impl Stretch {
    /// All but the first page, which a notification that is held up has either dropped or is waiting for.
    /// The pieces double in length, so that a few more hold-ups lead to any page.
    fn rest(self) -> impl Iterator<Item = Self> {
        let Self { node, bytes: Range { start, end } } = self;
        let lengths = successors(Some(page_size() as u64), |length| length.checked_mul(2));
        lengths.take_while(move |length| *length < end - start).map(move |length| Self {
            node,
            bytes: start + length..end.min((start + length).saturating_add(length)),
        })
    }
}
