//! The process that holds the gate. It is every member's ancestor, and lives as long as the last of them.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{io, process, thread};

use nix::sys::signal::SigSet;
use nix::unistd::{Pid, getppid};
use rustix::io::retry_on_intr;
use rustix::process::{WaitOptions, WaitStatus, wait};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use crate::gate::Gate;
use crate::job::Job;
use crate::joining::{Door, Guest, Guests, Place};
use crate::launch::{self, Launch, Launched};
use crate::link::{Link, Report, Resume};
use crate::members;
use crate::net::{Maker, Network};
use crate::parting::Detachable;
use crate::plan::{Barrier, Failure};
use crate::relay::Relays;

/// Relays only copy, and every thread adds to the time that a run takes to start.
const WORKERS: usize = 2;
/// Well within the front's patience.
const REPORT_EVERY: Duration = Duration::from_millis(500);

enum Event {
    Child(Pid, WaitStatus),
    Resume(Resume),
    /// The command's status may be told, and all its output has left.
    Settled(Result<i32, Failure>),
    /// So have the streams that were finished by then, except for peers that do not read.
    Flushed,
    /// No member is left, and nothing is held, except for peers that do not read.
    Drained,
    /// A guest has no member left, but another command's program has been passed one of its descriptors.
    Outlived,
    GuestArrived,
    FrontGone,
    Shut(io::Error),
}

pub(crate) fn keep(launch: Launch, place: Option<Place>, barrier: impl Barrier, link: Link) -> ! {
    // Whoever signals every process of a service is heard by the members, whose last words must still leave.
    _ = SigSet::all().thread_block();
    let link = Arc::new(link);
    let (door, guest) = match place {
        Some(Place::First(door)) => (Some(door), None),
        Some(Place::Later(guest)) => (None, Some(Arc::new(guest))),
        None => (None, None),
    };
    let barrier = Detachable::new(barrier);
    barrier.note_keeper();
    let runtime = launch::gain_privilege(guest.as_deref()).and_then(|()| {
        Ok(tokio::runtime::Builder::new_multi_thread()
            .worker_threads(WORKERS)
            .enable_all()
            .build()?)
    });
    let fail = |failure| -> ! {
        if members::has_children() {
            members::end_all(barrier.clone(), &[]);
        }
        link.send(&Report::Finished { outcome: Err(failure), is_last: true });
        process::exit(1)
    };
    let runtime = runtime.unwrap_or_else(|failure| fail(failure));
    let served = runtime.block_on(serve(launch, door, guest, barrier.clone(), link.clone()));
    served.unwrap_or_else(|failure| fail(failure));
    process::exit(0)
}

async fn serve(
    launch: Launch,
    door: Option<Door>,
    guest: Option<Arc<Guest>>,
    barrier: Arc<Detachable<impl Barrier>>,
    link: Arc<Link>,
) -> Result<(), Failure> {
    let (front, device) = (getppid(), launch.plan.gated_device);
    let (events, mut arrivals) = unbounded_channel();
    let gate = open_gate(barrier.clone(), guest.clone(), events.clone());
    let user = launch.plan.account.as_ref().map(|it| it.user.uid);
    let on_refusal = refusal_reporter(gate.clone(), link.clone());
    let Launched { command, session, relays, network } =
        launch.start(&gate, guest.as_deref(), on_refusal).await?;
    link.send(&Report::Started { command: command.as_raw() });
    let failures = events.clone();
    let watcher = barrier.clone().watch(move |error| _ = failures.send(Event::Shut(error)));
    let (network, newcomers) = (network.map(Arc::new), events.clone());
    let guests = door.zip(network.clone()).map(|(door, network)| {
        Guests::receive(door, user, gate.clone(), network, move || {
            _ = newcomers.send(Event::GuestArrived)
        })
    });
    let keeper = Arc::new(Keeper {
        barrier: barrier.clone(),
        gate,
        link,
        relays,
        network,
        guests,
        guest,
        events,
    });
    let mut job = session.map(|session| Job::new(session, command, front));
    keeper.listen();
    let (mut running, mut reporter) = (Some(command), JoinSet::new());
    let (mut settled, mut is_told, mut is_flushed, mut is_drained) = (None, false, false, false);
    let mut is_outlived = false;
    while !(is_told && is_drained) {
        match arrivals.recv().await.expect("the keeper has a sender") {
            Event::Child(child, status) if Some(child) == running => {
                match (&mut job, status.stopping_signal()) {
                    (Some(job), Some(signal)) => job.on_stop(keeper.clone().report_stop(signal)),
                    (Some(job), None) => job.on_waking(),
                    (None, _) => {}
                }
                if status.exited() || status.signaled() {
                    job.take().into_iter().for_each(Job::end);
                    // A program that is left behind may be given its number.
                    running = None;
                    keeper.link.send(&Report::Ended);
                    tokio::spawn(keeper.clone().settle(status.as_raw()));
                }
            }
            Event::Child(child, status) => {
                let Some(job) = job.as_mut().filter(|job| job.witness == Some(child)) else {
                    continue;
                };
                match status.stopping_signal() {
                    Some(signal) => job.on_stop(keeper.clone().report_stop(signal)),
                    None => _ = job.witness.take_if(|_| status.signaled()),
                }
            }
            Event::Resume(resume) => {
                job.iter_mut().for_each(|job| job.resume(resume.in_foreground))
            }
            Event::Settled(outcome) => {
                settled = Some(outcome);
                reporter.spawn(keeper.clone().report_delivery());
            }
            Event::Flushed => is_flushed = true,
            Event::Drained => is_drained = true,
            Event::Outlived => is_outlived = true,
            Event::GuestArrived => {}
            Event::FrontGone if is_told => {}
            Event::FrontGone => return keeper.fail(Failure::Abandoned),
            Event::Shut(error) => return keeper.fail(Failure::Shut(error.to_string())),
        }
        // If nobody is left behind, the run's ports are free by the time that the caller has its status.
        if let Some(outcome) =
            settled.take_if(|_| is_drained || is_flushed && (is_outlived || keeper.has_members()))
        {
            reporter.abort_all();
            let has_rest = keeper.network.iter().any(|it| it.has_stalled_peers());
            let outcome = match keeper.relays.take_unwritten() {
                Some((number, error)) => Err(Failure::Unwritten(number, error.to_string())),
                // The end of a container's first process kills the keeper.
                None if has_rest && front.as_raw() == 1 => Err(Failure::Undelivered),
                // So may the end of a script or a service, which would take a success for delivery.
                None if matches!(outcome, Ok(0))
                    && keeper.network.iter().any(|it| it.holds_a_finished_stream()) =>
                {
                    Err(Failure::Undelivered)
                }
                None => outcome,
            };
            keeper.link.send(&Report::Finished { outcome, is_last: is_drained && !has_rest });
            is_told = true;
        }
    }
    if let Some(network) = keeper.network.as_ref().filter(|it| it.has_stalled_peers()) {
        // If this fails, the mount only stays busy.
        _ = barrier.detach(device, &watcher);
        network.outlast_stalled_peers().await;
    }
    Ok(())
}

fn open_gate(
    barrier: Arc<dyn Barrier>,
    guest: Option<Arc<Guest>>,
    events: UnboundedSender<Event>,
) -> Gate {
    Gate::new(move || {
        guest.as_ref().map_or_else(|| barrier.pass(), |guest| guest.pass()).map_err(|error| {
            let kind = error.kind();
            _ = events.send(Event::Shut(error));
            kind.into()
        })
    })
}

/// The path is a member's word, so it passes the gate too.
fn refusal_reporter(gate: Gate, link: Arc<Link>) -> Box<dyn Fn(&Path) + Send + Sync> {
    let runtime = tokio::runtime::Handle::current();
    Box::new(move |path| {
        let (passing, link, report) =
            (gate.pass(), link.clone(), Report::Refused { socket: path.into() });
        runtime.spawn(async move {
            if passing.await.is_ok() {
                spawn_blocking(move || link.send(&report));
            }
        });
    })
}

struct Keeper {
    barrier: Arc<dyn Barrier>,
    gate: Gate,
    link: Arc<Link>,
    relays: Relays,
    /// It has either a network of its own, or is a `guest`.
    network: Option<Arc<Network>>,
    guests: Option<Arc<Guests>>,
    guest: Option<Arc<Guest>>,
    events: UnboundedSender<Event>,
}

impl Keeper {
    /// Gives a thread to each of the calls that block until something happens.
    fn listen(self: &Arc<Self>) {
        let keeper = self.clone();
        thread::spawn(move || {
            while let Some(resume) = keeper.link.receive() {
                keeper.tell(Event::Resume(resume));
            }
            keeper.tell(Event::FrontGone);
        });
        if let Some(guest) = self.guest.clone() {
            let keeper = self.clone();
            if guest.orders.is_some() {
                let guest = guest.clone();
                thread::spawn(move || guest.orders.iter().for_each(Maker::serve));
            }
            thread::spawn(move || keeper.tell(Event::Shut(guest.await_end())));
        }
        let (keeper, runtime) = (self.clone(), tokio::runtime::Handle::current());
        thread::spawn(move || {
            let changes = WaitOptions::UNTRACED | WaitOptions::CONTINUED;
            while let Ok(Some((member, status))) = retry_on_intr(|| wait(changes)) {
                keeper.tell(Event::Child(Pid::from_raw(member.as_raw_pid()), status));
            }
            runtime.block_on(keeper.drain());
            keeper.tell(Event::Drained);
        });
    }

    /// The members are about to be killed, and their streams must not then seem to have ended.
    fn fail(&self, failure: Failure) -> Result<(), Failure> {
        self.gate.shut();
        Err(failure)
    }

    fn has_members(&self) -> bool {
        members::has_children() || self.guests.iter().any(|it| it.are_present())
    }

    fn tell(&self, event: Event) {
        _ = self.events.send(event);
    }

    async fn report_stop(self: Arc<Self>, signal: i32) {
        if tokio::join!(self.gate.pass(), self.relays.flush_terminal()).0.is_ok() {
            self.link.send(&Report::Stopped { signal });
        }
    }

    async fn settle(self: Arc<Self>, status: i32) {
        let barrier = self.barrier.clone();
        let settle = move || match barrier.settle() {
            Err(error) => Err(Failure::Unsaved(error.to_string())),
            Ok(()) if status != 0 && barrier.has_failed_call() => Err(Failure::Unserved(status)),
            Ok(()) => Ok(status),
        };
        let (settled, ()) = tokio::join!(spawn_blocking(settle), self.relays.flush());
        let outcome = settled.unwrap_or_else(|panic| Err(Failure::Unsaved(panic.to_string())));
        // Only the gate says whether the run is over, and a guest's own barrier knows nothing of the other commands.
        if (outcome.is_err() || self.guest.is_some()) && self.gate.pass().await.is_err() {
            return;
        }
        self.tell(Event::Settled(outcome));
        if let Some(network) = &self.network {
            network.flush().await;
        }
        self.tell(Event::Flushed);
    }

    /// Tells the front, again and again, that only the run's peers are being waited for.
    async fn report_delivery(self: Arc<Self>) {
        if !members::has_children() {
            self.relays.finish().await;
        }
        while let (Ok(()), ()) = tokio::join!(self.gate.pass(), sleep(REPORT_EVERY)) {
            let link = self.link.clone();
            _ = spawn_blocking(move || link.send(&Report::Delivering)).await;
        }
    }

    async fn drain(&self) {
        let network = async {
            if let Some(guests) = &self.guests {
                guests.outlast().await;
            }
            if let Some(network) = &self.network {
                network.drain().await;
            }
        };
        let guest = async {
            let Some(guest) = self.guest.clone() else { return };
            _ = tokio::join!(spawn_blocking(move || guest.free_ports()), self.relays.flush());
            if self.relays.is_any_open() {
                self.tell(Event::Outlived);
            }
        };
        tokio::join!(self.relays.finish(), network, guest);
    }
}
