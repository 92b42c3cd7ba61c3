//! The record of the run on this thread: its history, and all that the mounts logged.
//!
//! Some of the mounts' log events name batches. They tell the judge which changes to expect to
//! survive, and others say when staged edits are committed or dropped. That only saves it a search:
//! a wrong hint makes a run fail, never pass.

mod flights;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Write};
use std::sync::Once;
use std::time::Duration;

use tarn_format::{BatchId, ForkId, Head, Ino, WriterId};
use tarn_fs::Writes;
use tarn_host::machine_of;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tracing::field::{Field, Visit};
use tracing::span;

use self::flights::Flights;
pub(crate) use self::flights::{attribute, watch};
use crate::history::{Answer, Call, Event, Fact, Glimpse, ProcessId, Returned, Staged};

/// The process that the simulator's own events belong to.
pub(crate) const NOBODY: ProcessId = 0;

/// What a mount logs at the two ends that staged edits can come to.
pub(crate) const COMMITTED: &str = "committed what was staged";
pub(crate) const DROPPED: &str = "dropped what was staged";

thread_local! {
    static CURRENT: RefCell<Chronicle> = RefCell::default();
}

#[derive(Default)]
pub(crate) struct Chronicle {
    pub(crate) history: Vec<Event>,
    pub(crate) lines: Vec<Line>,
    /// Each writer's last batch that any steward has called durable.
    pub(crate) published: BTreeMap<WriterId, u64>,
    /// The machine of each mount.
    pub(crate) machines: BTreeMap<ProcessId, String>,
    /// What each point of the first volume has, by its number.
    pub(crate) points: BTreeMap<u64, Glimpse>,
    /// What went wrong in ways that need no judge.
    pub(crate) violations: Vec<String>,
    began: Option<Instant>,
    running: ProcessId,
    polls: u64,
    flights: Flights,
    /// The highest epoch that any mount has joined.
    epoch: u64,
    /// Where in the history a mount has read a welcome from an earlier one, as it does after a pause.
    pub(crate) late_joins: BTreeSet<usize>,
    /// The part of a glimpse that has been logged so far.
    listed: BTreeMap<WriterId, u64>,
    staged: BTreeMap<(ProcessId, Ino), Vec<Staged>>,
    awaited: Vec<(&'static str, oneshot::Sender<ProcessId>)>,
}

/// A line of the log.
pub(crate) struct Line {
    pub(crate) at: Duration,
    pub(crate) process: ProcessId,
    /// How many events of the history came before it.
    pub(crate) position: usize,
    pub(crate) text: String,
}

/// Starts a new record. Call it inside the runtime.
pub(crate) fn begin() {
    static LISTEN: Once = Once::new();
    LISTEN.call_once(|| {
        tracing::subscriber::set_global_default(Listener).expect("nothing else reads the log");
    });
    CURRENT.set(Chronicle { began: Some(Instant::now()), ..Chronicle::default() });
}

pub(crate) fn end() -> Chronicle {
    CURRENT.take()
}

/// How many events there have been, and the true time.
pub(crate) fn position() -> (usize, Duration) {
    CURRENT.with_borrow(|chronicle| (chronicle.history.len(), chronicle.now()))
}

/// The edits of `ino` that `process` has neither committed nor dropped.
pub(crate) fn staged(process: ProcessId, ino: Ino) -> Vec<Staged> {
    CURRENT.with_borrow(|it| it.staged.get(&(process, ino)).cloned().unwrap_or_default())
}

/// Where `process` last made a call that `is_wanted`, if that was not before `earliest`.
pub(crate) fn last_call(
    process: ProcessId,
    earliest: usize,
    is_wanted: impl Fn(&Call) -> bool,
) -> Option<usize> {
    CURRENT.with_borrow(|chronicle| {
        let is_it = |event: &Event| {
            matches!(&event.fact, Fact::Returned(it)
                if event.process == process && it.ended.is_some() && is_wanted(&it.call))
        };
        Some(earliest + chronicle.history[earliest..].iter().rposition(is_it)?)
    })
}

pub(crate) fn record(process: ProcessId, fact: Fact) {
    CURRENT.with_borrow_mut(|chronicle| chronicle.record(process, fact));
}

pub(crate) fn has_lapsed_since(process: ProcessId, position: usize) -> bool {
    let is_lapse = |event: &Event| event.process == process && matches!(event.fact, Fact::Lapsed);
    CURRENT.with_borrow(|chronicle| chronicle.history[position..].iter().any(is_lapse))
}

/// Whether `process` is waiting for a silent writer's word, and has had no steward since it began to.
pub(crate) fn is_withheld(process: ProcessId) -> bool {
    CURRENT.with_borrow(|chronicle| {
        let own = chronicle.history.iter().rev().filter(|it| it.process == process);
        own.take_while(|it| !matches!(it.fact, Fact::Joined(_) | Fact::Glimpsed(_)))
            .any(|it| matches!(it.fact, Fact::Withheld))
    })
}

/// Whether `process` has made a change in the last `period`.
pub(crate) fn has_changed_within(process: ProcessId, period: Duration) -> bool {
    CURRENT.with_borrow(|chronicle| {
        let events = chronicle.history.iter().rev().filter(|event| event.process == process);
        (events.take_while(|event| chronicle.now() - event.at < period))
            .any(|event| matches!(event.fact, Fact::Returned(Returned { batch: Some(_), .. })))
    })
}

pub(crate) fn has_joined_since(position: usize) -> bool {
    let is_join = |event: &Event| matches!(event.fact, Fact::Joined(_));
    CURRENT.with_borrow(|chronicle| chronicle.history.iter().skip(position).any(is_join))
}

pub(crate) fn note_address(process: ProcessId, address: &str) {
    CURRENT.with_borrow_mut(|it| it.machines.insert(process, machine_of(address).to_owned()));
}

/// Notes that `head` has been stored.
pub(crate) fn note_head(head: &Head) {
    let is_point = head.is_dated() && head.fork_id() == ForkId::default();
    let Some(history) = head.history.as_ref().filter(|_| is_point) else { return };
    let listed = head.members.iter().map(|it| (it.writer, it.checkpointed_sequence)).collect();
    let point = Glimpse { listed, next_writer: head.next_writer };
    CURRENT.with_borrow_mut(|it| _ = it.points.entry(history.number).or_insert(point));
}

pub(crate) fn violation(text: String) {
    tracing::error!("{text}");
    CURRENT.with_borrow_mut(|chronicle| chronicle.violations.push(text));
}

/// Counts a poll of some process's task. False once the run has had more than any should need.
pub(crate) fn may_poll() -> bool {
    const POLLS_MAX: u64 = 3_000_000;
    CURRENT.with_borrow_mut(|chronicle| {
        chronicle.polls += 1;
        chronicle.polls <= POLLS_MAX
    })
}

/// Attributes to `process` whatever `action` logs.
pub(crate) fn within<T>(process: ProcessId, action: impl FnOnce() -> T) -> T {
    CURRENT.with_borrow_mut(|chronicle| chronicle.running = process);
    let outcome = action();
    CURRENT.with_borrow_mut(|chronicle| chronicle.running = NOBODY);
    outcome
}

/// Records a call that returns now, and has made no change.
pub(crate) fn record_answer(
    process: ProcessId,
    call: Call,
    answer: tarn_fs::Result<Answer>,
    began: (usize, Duration),
) {
    let returned = Returned { call, answer, began, batch: None, ended: Some(position()) };
    record(process, Fact::Returned(returned));
}

/// Waits until a process logs a line that contains `words`.
pub(crate) async fn next_mention(words: &'static str) -> Option<ProcessId> {
    let (sender, receiver) = oneshot::channel();
    CURRENT.with_borrow_mut(|chronicle| chronicle.awaited.push((words, sender)));
    receiver.await.ok()
}

impl Chronicle {
    fn now(&self) -> Duration {
        self.began.map_or(Duration::ZERO, |began| began.elapsed())
    }

    fn record(&mut self, process: ProcessId, fact: Fact) {
        if let Fact::Returned(Returned {
            call: Call::Stage(ino, edit), answer: Ok(_), began, ..
        }) = &fact
        {
            let at = self.history.len();
            // A write that has given up waiting goes by what its mount knew when it began.
            let is_blind = self.now() - began.1 >= Writes::PATIENCE;
            // One that marks its file has looked before that, and may have lost its token since.
            let has_marked = self.history[began.0..].iter().any(|it| {
                it.process == process
                    && matches!(it.fact, Fact::Marked(Call::Stage(marked, _), _) if marked == *ino)
            });
            let looked_at = if is_blind || has_marked { began.0 } else { at };
            let staged = Staged { edit: edit.clone(), maker: process, at, looked_at };
            self.staged.entry((process, *ino)).or_default().push(staged);
        }
        if matches!(fact, Fact::Lapsed) {
            self.staged.retain(|(maker, _), _| *maker != process);
        }
        self.history.push(Event { at: self.now(), process, fact });
    }

    /// Records the end of what is staged of `ino`, unless a test has staged that behind the history's back.
    fn end_staging(&mut self, process: ProcessId, ino: Ino, is_committed: bool) {
        let Some(edits) = self.staged.remove(&(process, ino)) else { return };
        if is_committed {
            return self.land_commit(process, ino);
        }
        let (call, now) = (Call::Refuse(ino, edits), (self.history.len(), self.now()));
        let refusal =
            Returned { call, answer: Ok(Answer::Done), began: now, batch: None, ended: Some(now) };
        self.record(process, Fact::Returned(refusal));
    }

    fn hear(&mut self, Fields { text, writer, sequence, ino, epoch }: Fields) {
        let process = self.running;
        let batch = BatchId { writer: WriterId(writer), sequence };
        match text.as_str() {
            "took a change back" => return self.take_back(process, batch),
            "made a change" => return self.take_off(process, batch),
            text if text.starts_with("making an inode") => {
                return self.flights.new_inode = Some(Ino(ino));
            }
            text if text.starts_with("committing what is staged") => {
                return self.flights.committing = Some(Ino(ino));
            }
            text if text.starts_with(COMMITTED) => self.end_staging(process, Ino(ino), true),
            text if text.starts_with(DROPPED) => self.end_staging(process, Ino(ino), false),
            "resuming after the batches that survived" => self.resume(process, batch),
            "carrying a batch" => return self.record(process, Fact::Carried(batch)),
            "giving up its id" => return self.record(process, Fact::Dismissed(batch.writer)),
            "published a batch" => {
                let last = self.published.entry(batch.writer).or_default();
                return *last = sequence.max(*last);
            }
            "showing a writer's batches" => return self.listed.extend([(batch.writer, sequence)]),
            "showing all of the writers before" => {
                let (listed, next_writer) = (std::mem::take(&mut self.listed), batch.writer);
                return self.record(process, Fact::Glimpsed(Glimpse { listed, next_writer }));
            }
            text if text.starts_with("joined the volume") => {
                self.late_joins.extend((epoch < self.epoch).then_some(self.history.len()));
                self.epoch = self.epoch.max(epoch);
                self.record(process, Fact::Joined(batch.writer))
            }
            text if text.contains("so every operation will read") => {
                self.record(process, Fact::Unattended)
            }
            text if text.contains("a silent writer has yet to store") => {
                self.record(process, Fact::Withheld)
            }
            text if text.starts_with("the volume's only machine has stalled") => {
                self.record(process, Fact::FoundLoneStall)
            }
            text if text.starts_with("this mount has lapsed") => self.record(process, Fact::Lapsed),
            text if text.starts_with("this mount writes again") => {
                self.record(process, Fact::Revived)
            }
            _ => {}
        }
        for (_, waiter) in self.awaited.extract_if(.., |(words, _)| text.contains(*words)) {
            let _ = waiter.send(process);
        }
        self.lines.push(Line { at: self.now(), process, position: self.history.len(), text });
    }
}

#[derive(Default)]
struct Fields {
    text: String,
    writer: u32,
    sequence: u64,
    ino: u64,
    epoch: u64,
}

impl Visit for Fields {
    fn record_u64(&mut self, field: &Field, value: u64) {
        match field.name() {
            "writer" => self.writer = value as u32,
            "sequence" => self.sequence = value,
            "ino" => {
                self.ino = value;
                self.record_debug(field, &value);
            }
            _ => self.record_debug(field, &value),
        }
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        if field.name() == "writer" {
            self.writer = format!("{value:?}").parse().unwrap_or_default();
        }
        if field.name() == "epoch" {
            self.epoch = format!("{value:?}").parse().unwrap_or_default();
        }
        let _ = match field.name() {
            "message" => write!(self.text, "{value:?}"),
            name => write!(self.text, " {name}={value:?}"),
        };
    }
}

struct Listener;

impl tracing::Subscriber for Listener {
    fn enabled(&self, metadata: &tracing::Metadata<'_>) -> bool {
        metadata.is_event()
    }

    fn event(&self, event: &tracing::Event<'_>) {
        let mut fields = Fields::default();
        event.record(&mut fields);
        CURRENT.with_borrow_mut(|chronicle| chronicle.hear(fields));
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        unreachable!("spans are not enabled")
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
