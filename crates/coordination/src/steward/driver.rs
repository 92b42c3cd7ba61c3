//! The task that runs a [`Steward`]: it reads the clock, and carries out the steward's jobs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tarn_chunks::Reader;
use tarn_format::{Epoch, WriterId};
use tarn_host::{Channel, DialError, HostRef, Moment, Network, Task};
use tarn_upkeep::{Revision, Upkeep};
use tokio::sync::{Notify, mpsc};
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use super::job::{Action, Event, Finished, Job, Look, Summoned, Wanted};
use super::{End, Facts, Steward, Term};
use crate::head::{self, Precedence, Swap};
use crate::lane::{Lane, Mandate, SlotsRead};
use crate::message::{Greeting, ToMount, ToSteward, Whereabouts, split};
use crate::{Setup, timing};

const EVENTS_AT_ONCE: usize = 256;

/// A running steward. Dropping this stops it dead, which to the others is a crash.
pub(crate) struct StewardHandle {
    events: Mailbox,
    _task: Task,
}

/// What a mount and its stewards show each other without a message.
#[derive(Clone, Default)]
pub(crate) struct Signs {
    pub(crate) slots_read: SlotsRead,
    is_awaited: Arc<AtomicBool>,
    /// The mount sets this as its daemon is about to be replaced.
    pub(crate) has_stopped_keeping: Arc<AtomicBool>,
}

impl Signs {
    /// Whether a second copy that comes now would be kept, and so may be answered.
    pub(crate) fn is_keeping(&self) -> bool {
        !self.has_stopped_keeping.load(Ordering::SeqCst)
    }

    /// Whether a suspended mount has asked the latest to resume, and so may be waiting for a checkpoint.
    pub(crate) fn is_awaited(&self) -> bool {
        self.is_awaited.load(Ordering::Relaxed)
    }
}

/// All that a job needs from outside.
#[derive(Clone)]
struct Driver {
    setup: Setup,
    /// Where the steward itself runs.
    host: HostRef,
    reader: Reader,
    upkeep: Upkeep,
    epoch: Epoch,
    mandate: Mandate,
    signs: Signs,
    events: Mailbox,
}

/// Where the steward's events are left.
#[derive(Clone)]
struct Mailbox {
    /// Each with when it came.
    queue: mpsc::UnboundedSender<(Moment, Event)>,
    /// The next swap of the head waits for the outcome of the last, so that passes any backlog.
    swaps: mpsc::UnboundedSender<Event>,
    bell: Arc<Notify>,
    host: HostRef,
}

/// Where they are taken.
struct Inbox {
    queue: mpsc::UnboundedReceiver<(Moment, Event)>,
    swaps: mpsc::UnboundedReceiver<Event>,
}

impl Inbox {
    fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.swaps.is_empty()
    }

    /// Adds some to `events`. If it leaves any, it returns when the last that it took had come.
    ///
    /// A steward that `is_busy` has one thread, and shares it with the task that listens to its own mount. Tokio would let that
    /// run only once in 128 calls, and that mount's word of what it has stored would wait for seconds
    /// (`journal/what-a-busy-workspace-runs-out-of.md`).
    async fn take(&mut self, events: &mut Vec<Event>, is_busy: bool) -> Option<Moment> {
        if is_busy {
            yield_now().await;
        }
        let mut taken = Vec::new();
        if !self.queue.is_empty() {
            self.queue.recv_many(&mut taken, EVENTS_AT_ONCE).await;
        }
        let behind_since = taken.get(EVENTS_AT_ONCE - 1).map(|(came, _)| *came);
        events.extend(taken.into_iter().map(|(_, event)| event).chain(self.swaps.try_recv().ok()));
        behind_since
    }
}

impl Mailbox {
    fn send(&self, event: Event) {
        self.leave(event);
        self.bell.notify_waiters();
    }

    /// Queues an event for whenever the steward next wakes. Returns false if it has ended.
    fn leave(&self, event: Event) -> bool {
        match event {
            Event::Swapped(_) => self.swaps.send(event).is_ok(),
            _ => self.queue.send((self.host.now(), event)).is_ok(),
        }
    }
}

/// Tells the network whether the steward is busy, which one that has stopped is not.
struct Gauge {
    network: Arc<dyn Network>,
    is_busy: bool,
}

impl Gauge {
    fn set(&mut self, is_busy: bool) {
        if std::mem::replace(&mut self.is_busy, is_busy) != is_busy {
            self.network.set_busy(is_busy);
        }
    }
}

impl Drop for Gauge {
    fn drop(&mut self) {
        self.set(false);
    }
}

impl StewardHandle {
    /// Starts a steward, which calls `ended` if it stops by itself.
    pub(crate) fn start(
        setup: Setup,
        reader: Reader,
        signs: Signs,
        term: Term,
        ended: impl FnOnce() + Send + 'static,
    ) -> Self {
        let host = setup.network.stewards_host().unwrap_or_else(|| setup.host.clone());
        let epoch = term.current.head.epoch;
        let (queue, swaps) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let inbox = Inbox { queue: queue.1, swaps: swaps.1 };
        let events = Mailbox {
            queue: queue.0,
            swaps: swaps.0,
            bell: Arc::default(),
            host: setup.host.clone(),
        };
        let driver = Driver {
            host: host.clone(),
            upkeep: Upkeep::new(setup.host.clone(), setup.store.clone(), reader.clone(), epoch),
            mandate: Mandate::after_swap(term.sent, host.now()),
            events: events.clone(),
            setup,
            reader,
            signs,
            epoch,
        };
        let steward = Steward::new(driver.facts(None), term, host.random());
        let task = Task::spawn(&host, async move {
            tracing::info!(%epoch, "this mount is now the steward");
            match driver.run(steward, inbox).await {
                end @ (End::Deposed | End::Retired) => {
                    tracing::info!(%epoch, "no longer the steward: {end}")
                }
                end => tracing::error!(%epoch, "no longer the steward: {end}"),
            }
            ended();
        });
        Self { events, _task: task }
    }

    pub(crate) fn tell(&self, event: Event) {
        self.events.send(event);
    }
}

impl Driver {
    async fn run(self, mut steward: Steward, mut inbox: Inbox) -> End {
        let (mut events, mut jobs) = (Vec::new(), Vec::<(Wanted, Task)>::new());
        let mut gauge = Gauge { network: self.setup.network.clone(), is_busy: false };
        let mut behind_since = None;
        loop {
            let facts = self.facts(behind_since);
            if let Err(end) = steward.handle(facts, events.drain(..)) {
                return end;
            }
            gauge.set(steward.is_busy());
            if steward.reviewed_at == facts.now {
                let is_awaited = steward.peers.iter().any(|peer| peer.resumption.is_some());
                self.signs.is_awaited.store(is_awaited, Ordering::Relaxed);
            }
            jobs.retain(|(job, _)| job.is_wanted());
            while let Some(action) = steward.poll_action() {
                match action {
                    Action::Start { job, delay, wanted } if wanted.is_wanted() => {
                        let (driver, host) = (self.clone(), self.host_for(&job).clone());
                        let work = async move {
                            if !delay.is_zero() {
                                sleep(delay).await;
                            }
                            driver.events.send(driver.perform(job).await);
                        };
                        jobs.push((wanted, Task::spawn(&host, work)));
                    }
                    Action::Start { .. } => {}
                    Action::NoteReads(reads) => self.reader.note_reads(reads),
                    Action::Discard(batches) => self.setup.discard(batches.into_iter()),
                }
            }
            let nap = steward.next_timeout() - facts.now;
            let rung = self.events.bell.notified();
            if inbox.is_empty() {
                let _ = timeout(nap, rung).await;
            }
            behind_since = inbox.take(&mut events, steward.is_busy()).await;
        }
    }

    fn host_for<'a>(&'a self, job: &'a Job) -> &'a HostRef {
        match job {
            Job::Listen { receiver, .. } => receiver.host.as_ref().unwrap_or(&self.host),
            _ => &self.setup.host,
        }
    }

    fn facts(&self, behind_since: Option<Moment>) -> Facts {
        let Setup { host, store, .. } = &self.setup;
        let now = host.now();
        Facts {
            now,
            clock: store.clock(),
            lag: behind_since.map_or(Duration::ZERO, |since| now - since),
            is_cut_off_from_log: store.is_cut_off_from_log(),
            is_log_swamped: store.is_log_swamped(),
            is_keeping: self.signs.is_keeping(),
            commit_tempo: store.commit_tempo(),
        }
    }

    async fn perform(&self, job: Job) -> Event {
        let Self { setup, upkeep, .. } = self;
        match job {
            Job::Listen { writer, link, mut receiver, answers, receipts } => {
                let heard = |message| Event::Heard { writer, link, message: Some(message) };
                while let Some(message) = receiver.next().await {
                    match message {
                        ToSteward::Keep(mut keep) if receipts.note_queued() => {
                            let receipt = keep.receipt.take();
                            // In this order, a copy that is answered is ahead of `Event::Copies`.
                            if self.events.leave(heard(ToSteward::Keep(keep)))
                                && self.signs.is_keeping()
                                && let Some((ticket, answers)) = receipt.zip(answers.upgrade())
                            {
                                answers.send_now(&ToMount::Kept(ticket));
                            }
                        }
                        message => self.events.send(heard(message)),
                    }
                }
                Event::Heard { writer, link, message: None }
            }
            Job::Knock { writer, address, namespace } => loop {
                let outcome = match timeout(timing::RESPITE, setup.network.knock(&address)).await {
                    Ok(Ok(())) => Summoned::Reachable,
                    Ok(Err(DialError::Refused)) => self.refusal(&address, namespace),
                    Ok(Err(DialError::Unreachable(_))) | Err(_) => {
                        sleep(timing::TRIP).await;
                        continue;
                    }
                };
                break Event::Summoned { writer, outcome };
            },
            Job::Summon { writer, address, namespace } => loop {
                if let Ok(Some(outcome)) =
                    timeout(timing::RESPITE, self.summon(writer, &address, namespace)).await
                {
                    break Event::Summoned { writer, outcome };
                }
                sleep(timing::TRIP).await;
            },
            Job::SurveyLane { writer, first } => {
                Event::LaneSurveyed { writer, slots: self.lane(writer).survey(first).await.ok() }
            }
            Job::ReadLane { writer, first, end, surveyed } => {
                let slots = match end {
                    Some(end) => self.lane(writer).read(first..end.last_slot + 1).await,
                    None => self.lane(writer).seal(first, surveyed).await,
                };
                Event::LaneRead { writer, slots }
            }
            Job::LookAtSlot { writer, slot, question } => {
                let is_further = self.lane(writer).has_segment(slot).await.ok();
                Event::Chore(Finished::Look(Look { writer, question, is_further }))
            }
            Job::Swap { version, mut next } => {
                next.steward.iter_mut().for_each(|it| it.address = setup.network.address());
                let swap = head::swap(setup, version, *next, Precedence::First).await;
                if let Swap::Won { sent, .. } = swap {
                    self.mandate.renew(sent, setup.host.now());
                }
                Event::Swapped(swap)
            }
            Job::Look => {
                let read = head::read(setup, Precedence::First, timing::GRACE).await;
                Event::Looked(read.ok().map(|(current, _)| current.head.epoch))
            }
            Job::Checkpoint { manifest, tail, watermarks, frozen_runs } => {
                let revision = match tail.is_empty() {
                    true => Ok(Revision::keeping(manifest)),
                    false => upkeep.checkpoint(&manifest, &tail, frozen_runs).await,
                };
                Event::Chore(Finished::Checkpoint {
                    revision: revision.map(Box::new),
                    batches: tail.len(),
                    watermarks,
                })
            }
            Job::SurveyIndex(head) => {
                Event::Chore(Finished::Survey(upkeep.survey(&head).await.map(Box::new)))
            }
            Job::Compact { survey, condemned } => {
                let compacted = upkeep.compact(*survey, &condemned).await;
                Event::Chore(Finished::Compaction(compacted.map(Box::new)))
            }
            Job::Thin { history, manifest } => Event::Chore(Finished::Thinning(
                upkeep.thin(*history, &manifest).await.map(Box::new),
            )),
            Job::Weigh { head, writers } => {
                Event::Chore(Finished::Weighing(upkeep.weigh(&head, writers).await))
            }
            Job::Delete { head, objects } => {
                let deleted = upkeep.delete(&head, objects).await;
                let complain = |error: &_| tracing::warn!("cannot delete garbage: {error}");
                Event::Deleted(deleted.inspect_err(complain).ok())
            }
            Job::SaveHint { head, object, previous, tail } => {
                Event::HintSaved(upkeep.save_hint((&head, &tail), object, previous).await)
            }
        }
    }

    /// Makes one attempt to summon `writer`. Returns `None` if that does not show whether it is
    /// alive.
    async fn summon(
        &self,
        writer: WriterId,
        address: &str,
        namespace: Option<u64>,
    ) -> Option<Summoned> {
        let network = &self.setup.network;
        let (sender, mut receiver) = match network.dial(address, Channel::Control).await {
            Ok(link) => split(link),
            Err(error) => {
                return (error == DialError::Refused).then(|| self.refusal(address, namespace));
            }
        };
        let steward = Whereabouts { epoch: self.epoch, address: network.address() };
        sender.send(&Greeting::Summons { writer, steward });
        Some(if receiver.next().await? { Summoned::Coming } else { Summoned::Gone })
    }

    fn refusal(&self, address: &str, namespace: Option<u64>) -> Summoned {
        let network = &self.setup.network;
        let has_died = namespace == Some(network.namespace()) && network.has_died(address);
        if has_died { Summoned::Died } else { Summoned::Refused }
    }

    fn lane(&self, writer: WriterId) -> Lane {
        Lane {
            store: self.setup.store.clone(),
            reader: self.reader.clone(),
            writer,
            host: self.setup.host.clone(),
            mandate: self.mandate.clone(),
            slots_read: self.signs.slots_read.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_busy_steward_lets_the_other_tasks_on_its_thread_run_between_two_slices() {
        let (backlog, queue) = mpsc::unbounded_channel();
        let (own_mount, swaps) = mpsc::unbounded_channel();
        for _ in 0..2 * EVENTS_AT_ONCE {
            assert!(backlog.send((Moment::default(), Event::Looked(None))).is_ok());
        }
        let listener = tokio::spawn(async move { _ = own_mount.send(Event::Looked(None)) });
        let mut events = Vec::new();
        Inbox { queue, swaps }.take(&mut events, true).await;
        assert!(listener.is_finished());
        assert_eq!(events.len(), EVENTS_AT_ONCE + 1);
    }
}
