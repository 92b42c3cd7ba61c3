//! Following a change from when it is made until its call returns, or it is voided.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use tarn_format::{BatchId, Ino, Kind, WriterId};
use tarn_fs::{Errno, Result};

use super::{CURRENT, Chronicle};
use crate::history::{Answer, Call, EARLIER_MODE, Fact, ProcessId, Returned};

#[derive(Default)]
pub(super) struct Flights {
    /// The call that is being polled.
    polled: Option<Watched>,
    /// What the transaction that is about to make its change has said of it.
    pub(super) new_inode: Option<Ino>,
    pub(super) committing: Option<Ino>,
    /// Where each file's latest commit is in the history.
    commits: BTreeMap<(ProcessId, Ino), usize>,
}

struct Watched {
    call: Call,
    began: (usize, Duration),
    /// Where its latest change is in the history.
    made: Option<usize>,
}

/// Runs and records `call`, which `work` performs.
pub(crate) async fn watch(
    process: ProcessId,
    call: Call,
    began: (usize, Duration),
    work: impl Future<Output = Result<Answer>>,
) -> Result<Answer> {
    let (answer, Watched { call, began, made }) =
        follow(Watched { call, began, made: None }, work).await;
    if !CURRENT.with_borrow_mut(|chronicle| chronicle.land(made, &answer)) {
        super::record_answer(process, call, answer.clone(), began);
    }
    answer
}

/// Runs `work`, and puts the marks that it sets or ends down to `call`.
pub(crate) async fn attribute<T>(call: Call, work: impl Future<Output = T>) -> T {
    follow(Watched { call, began: super::position(), made: None }, work).await.0
}

async fn follow<T>(watched: Watched, work: impl Future<Output = T>) -> (T, Watched) {
    let (mut work, mut watched) = (pin!(work), Some(watched));
    let outcome = poll_fn(|context| {
        CURRENT.with_borrow_mut(|it| it.flights.polled = watched.take());
        let outcome = work.as_mut().poll(context);
        watched = CURRENT.with_borrow_mut(|it| it.flights.polled.take());
        outcome
    });
    (outcome.await, watched.expect("it was put back"))
}

/// Whether [`Chronicle::resume`] has put it down to nobody.
fn is_void(batch: BatchId) -> bool {
    batch.writer.0 > u32::MAX / 2
}

impl Chronicle {
    /// Records the change that has just gone into `batch`.
    pub(super) fn take_off(&mut self, process: ProcessId, batch: BatchId) {
        let now = (self.history.len(), self.now());
        let answer = self.flights.new_inode.take().map_or(Answer::Done, Answer::Inode);
        let (call, began) = if let Some(ino) = self.flights.committing.take() {
            let Some(edits) = self.staged.get(&(process, ino)) else { return };
            self.flights.commits.insert((process, ino), now.0);
            (Call::Commit(ino, edits.clone()), now)
        } else {
            let Some(watched) = &mut self.flights.polled else { return };
            if matches!(watched.call, Call::Stage(..) | Call::Sync(_) | Call::Report(_)) {
                let marked = Fact::Marked(watched.call.clone(), batch);
                return self.record(process, marked);
            } else if !watched.call.is_change() {
                return;
            }
            let earlier = watched.made.map(|made| &mut self.history[made].fact);
            match earlier.filter(|fact| stands(fact)) {
                // A lock's last change is the one that takes it. Any other call's is its first.
                Some(fact) if watched.call.is_locking() => *fact = Fact::Housekept,
                Some(_) => return,
                None => {}
            }
            watched.made = Some(now.0);
            (watched.call.clone(), watched.began)
        };
        let change = Returned { call, answer: Ok(answer), began, batch: Some(batch), ended: None };
        self.record(process, Fact::Returned(change));
    }

    /// Records that `batch` undoes the change of the call that is being polled, which is about to fail.
    pub(super) fn take_back(&mut self, process: ProcessId, batch: BatchId) {
        let Some(Watched { call, began, .. }) = &self.flights.polled else { return };
        let call = match call.clone() {
            Call::Make(name, Kind::Directory) => Call::RemoveDirectory(name),
            Call::Make(name, _) | Call::Create(name) | Call::Link(_, name) => Call::Unlink(name),
            Call::Rename(from, to, mode) => Call::Rename(to, from, mode),
            Call::SetMode(ino, _) => Call::SetMode(ino, EARLIER_MODE),
            // A lock counts only once its call has returned.
            _ => return,
        };
        let (answer, began) = (Ok(Answer::Done), *began);
        self.record(
            process,
            Fact::Returned(Returned { call, answer, began, batch: Some(batch), ended: None }),
        );
    }

    pub(super) fn land_commit(&mut self, process: ProcessId, ino: Ino) {
        let made = self.flights.commits.remove(&(process, ino));
        if !self.land(made, &Ok(Answer::Done)) {
            self.violations
                .push(format!("once: process {process} took a void commit of {ino} for done"));
        }
    }

    /// Notes that a call has returned `answer`. True if the change at `made` now stands for that.
    fn land(&mut self, made: Option<usize>, answer: &Result<Answer>) -> bool {
        let now = (self.history.len(), self.now());
        let Some(made) = made.filter(|made| stands(&self.history[*made].fact)) else {
            return false;
        };
        let Fact::Returned(change) = &mut self.history[made].fact else { return false };
        if change.answer == *answer {
            change.ended = Some(now);
        } else if *answer != Err(Errno(libc::EIO)) {
            self.violations.push(format!("once: the call that made #{made} gave {answer:?}"));
        }
        change.ended.is_some()
    }

    /// A writer has resumed with its batches up to `last`. It will use the later numbers again, so the
    /// batches that had them are put down to a writer that does not exist.
    pub(super) fn resume(&mut self, process: ProcessId, last: BatchId) {
        let nobody = WriterId(u32::MAX - self.history.len() as u32);
        for event in &mut self.history {
            if let Fact::Carried(batch)
            | Fact::Marked(_, batch)
            | Fact::Returned(Returned { batch: Some(batch), .. }) = &mut event.fact
                && batch.writer == last.writer
                && batch.sequence > last.sequence
            {
                batch.writer = nobody;
            }
        }
        self.record(process, Fact::Resumed);
    }
}

fn stands(fact: &Fact) -> bool {
    matches!(fact, Fact::Returned(Returned { batch: Some(batch), .. }) if !is_void(*batch))
}
