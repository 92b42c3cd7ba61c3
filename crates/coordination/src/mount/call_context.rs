//! What the running work knows of the call that it is for.
//!
//! The dispatcher makes one [`CallContext`] for each request. It is set around each poll of that request's work, and around
//! its drop, so that the deepest wait can ask for it.

use std::cell::RefCell;
use std::mem::swap;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use pin_project_lite::pin_project;
use tarn_format::WriterId;
use tarn_host::Moment;

thread_local! {
    static RUNNING: RefCell<Running> = const { RefCell::new(Running::IDLE) };
}

/// Who has made a call, and when.
#[derive(Clone, Copy)]
pub struct CallContext {
    /// Its thread. Work that is done for none always waits for its second copies.
    pub caller: Option<CallerId>,
    /// Whose shares of the mount's limits it uses. All the work that is done for none has one share.
    pub user: Option<User>,
    /// Who will learn what it reads.
    pub party: Party,
    /// Without this, each of its waits has a deadline of its own.
    pub began: Option<Began>,
}

/// A context, and what its work has gathered so far.
struct Running {
    context: CallContext,
    /// `None` outside any call.
    learnt: Option<Learnt>,
    flights: Flights,
}

/// How many changes some work has in flight, if those are being counted.
pub(super) struct Flights(Option<u32>);

/// The thread that makes a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallerId(pub u32);

/// The user who makes a call.
#[derive(Clone, Copy)]
pub struct User {
    /// The id that comes with the call.
    pub id: u32,
    /// Finds whose rootless container a thread is in, if anybody's. All its ids count as that user.
    pub container_owner: fn(CallerId) -> Option<u32>,
}

/// When a program's call began to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Began {
    /// At this time.
    At(Moment),
    /// Before it arrived, but not before this time. It may have been queued behind a call whose time has run out.
    Since(Moment),
}

/// For whom work is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// A member of a run on this mount, which began in this spell, and whose gate holds whatever it learns.
    Member(Spell),
    /// Any other program, with its thread if that is known.
    Outsider(Option<CallerId>),
    /// The mount itself, which tells nobody.
    Mount,
}

/// The time until a mount next gives up a lock or a change that it has shown, or lapses and may not rejoin by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
#[cbor(transparent)]
pub struct Spell(#[n(0)] pub(super) u64);

/// The first so many changes that a writer has made or carried, other than those of locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub(super) writer: WriterId,
    pub(super) changes: u64,
}

/// The marks that must be durable before an outsider may be told what its call has read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Learnt {
    /// For names, inodes, bytes and locks.
    pub keys: Option<Mark>,
    /// For directories' times and the volume's usage, which most calls read and few show.
    pub tallies: Option<Mark>,
}

impl CallContext {
    /// That of the mount's own work.
    pub const NONE: Self = Self { caller: None, user: None, party: Party::Mount, began: None };

    /// Runs `work` as one call.
    pub fn run<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        Scoped { part: Running::of(self), work: Some(work) }
    }

    /// The same for `work` that does not wait.
    pub(super) fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        with_part(&mut Running::of(self), work)
    }

    /// That of the running work.
    pub fn current() -> Self {
        RUNNING.with_borrow(|it| it.context)
    }
}

impl CallerId {
    /// The one that the running work is for.
    pub fn current() -> Option<Self> {
        CallContext::current().caller
    }
}

impl Began {
    /// A call whose time has run out already, if there is an outage.
    pub const LONG_AGO: Self = Self::Since(Moment(Duration::ZERO));

    /// Runs `work`, whose waits have one deadline between them. The rest of its context stays as it is.
    pub fn run<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        Scoped { part: Some(self), work: Some(work) }
    }

    /// When the call that is running began, if this is a call.
    pub fn current() -> Option<Self> {
        CallContext::current().began
    }

    /// Has the call that is running count from this time instead.
    pub fn make_current(self) {
        RUNNING.with_borrow_mut(|it| it.context.began = it.context.began.and(Some(self)));
    }

    /// The start of a call that may have been queued for up to `age` before this.
    pub fn queued_for(self, age: Duration) -> Self {
        Self::Since(Moment(self.moment().0.saturating_sub(age)))
    }

    /// The time from which its deadline runs.
    pub fn moment(self) -> Moment {
        let (Self::At(moment) | Self::Since(moment)) = self;
        moment
    }
}

impl Party {
    /// For whom the running work is done.
    pub fn current() -> Self {
        CallContext::current().party
    }

    /// Whether it is [`Self::Member`].
    pub fn is_member(self) -> bool {
        matches!(self, Self::Member(_))
    }

    /// Runs `work` for this party. The rest of its context stays as it is.
    pub fn run<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        Scoped { part: self, work: Some(work) }
    }

    /// Does `work` for this party, and gives what that alone has learnt.
    pub(super) fn learning<T>(self, work: impl FnOnce() -> T) -> (T, Learnt) {
        CallContext { party: self, ..CallContext::current() }.enter(|| (work(), Learnt::current()))
    }

    pub(super) fn thread(self) -> Option<CallerId> {
        if let Self::Outsider(thread) = self { thread } else { None }
    }
}

impl Mark {
    /// The one that is durable only if both are. That of an earlier writer never will be.
    pub fn stricter(first: Option<Self>, second: Option<Self>) -> Option<Self> {
        first.into_iter().chain(second).max_by_key(|it| (std::cmp::Reverse(it.writer), it.changes))
    }
}

impl Learnt {
    /// What the running call has learnt so far.
    pub fn current() -> Self {
        RUNNING.with_borrow(|it| it.learnt).unwrap_or_default()
    }

    /// Adds this to what the running call has learnt.
    pub fn note(self) {
        RUNNING.with_borrow_mut(|it| {
            if let Some(Self { keys, tallies }) = &mut it.learnt {
                *keys = Mark::stricter(*keys, self.keys);
                *tallies = Mark::stricter(*tallies, self.tallies);
            }
        });
    }
}

impl Flights {
    /// Runs `work`, which has `count` changes in flight already. The rest of its context stays as it is.
    pub(super) fn count<F: Future>(count: u32, work: F) -> impl Future<Output = F::Output> {
        Scoped { part: Self(Some(count)), work: Some(work) }
    }

    pub(super) fn current() -> u32 {
        RUNNING.with_borrow(|it| it.flights.0).expect("they are being counted")
    }

    pub(super) fn update(change: impl FnOnce(u32) -> u32) {
        RUNNING.with_borrow_mut(|it| it.flights.0 = it.flights.0.map(change));
    }
}

impl Running {
    const IDLE: Self = Self { context: CallContext::NONE, learnt: None, flights: Flights(None) };

    fn of(context: CallContext) -> Self {
        Self { context, learnt: Some(Learnt::default()), ..Self::IDLE }
    }
}

/// What some work can have for itself, within other work.
trait Part {
    fn within(running: &mut Running) -> &mut Self;
}

impl Part for Running {
    fn within(running: &mut Running) -> &mut Self {
        running
    }
}

impl Part for Option<Began> {
    fn within(running: &mut Running) -> &mut Self {
        &mut running.context.began
    }
}

impl Part for Party {
    fn within(running: &mut Running) -> &mut Self {
        &mut running.context.party
    }
}

impl Part for Flights {
    fn within(running: &mut Running) -> &mut Self {
        &mut running.flights
    }
}

fn with_part<P: Part, T>(part: &mut P, work: impl FnOnce() -> T) -> T {
    /// Swaps back, even in a panic.
    struct Swapped<'a, P: Part>(&'a mut P);
    impl<P: Part> Drop for Swapped<'_, P> {
        fn drop(&mut self) {
            RUNNING.with_borrow_mut(|it| swap(P::within(it), self.0));
        }
    }
    RUNNING.with_borrow_mut(|it| swap(P::within(it), part));
    let _swapped = Swapped(part);
    work()
}

pin_project! {
    struct Scoped<P: Part, F> {
        part: P,
        #[pin]
        work: Option<F>,
    }

    impl<P: Part, F> PinnedDrop for Scoped<P, F> {
        fn drop(this: Pin<&mut Self>) {
            let mut this = this.project();
            if this.work.is_some() {
                with_part(this.part, || this.work.set(None));
            }
        }
    }
}

impl<P: Part, F: Future> Future for Scoped<P, F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let mut this = self.project();
        with_part(this.part, || {
            let poll = this.work.as_mut().as_pin_mut().expect("it has not ended").poll(context);
            poll.is_ready().then(|| this.work.set(None));
            poll
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    const START: Began = Began::At(Moment(Duration::from_secs(1)));
    const CALL: CallContext =
        CallContext { caller: Some(CallerId(7)), began: Some(START), ..CallContext::NONE };

    fn mark(changes: u64) -> Learnt {
        Learnt { keys: Some(Mark { writer: WriterId(1), changes }), tallies: None }
    }

    #[test]
    fn work_with_a_deadline_of_its_own_shares_the_rest_of_its_call() {
        let inner = async {
            assert_eq!(
                (CallerId::current(), Began::current()),
                (CALL.caller, Some(Began::LONG_AGO))
            );
            mark(3).note();
            Flights::update(|it| it + 1);
            pending::<()>().await;
        };
        let outer = async {
            let mut inner = pin!(Began::LONG_AGO.run(inner));
            assert!(inner.as_mut().now_or_never().is_none());
            (Began::current(), Learnt::current().keys, Flights::current())
        };
        let seen = CALL.run(Flights::count(0, outer)).now_or_never();
        assert_eq!(seen, Some((Some(START), mark(3).keys, 1)));
    }

    #[test]
    fn a_context_is_seen_by_the_drop_of_its_work_and_by_nothing_else() {
        struct Witness<'a>(&'a Cell<Option<CallerId>>);
        impl Drop for Witness<'_> {
            fn drop(&mut self) {
                self.0.set(CallerId::current());
            }
        }
        let seen = Cell::new(None);
        let work = async {
            let _witness = Witness(&seen);
            pending::<()>().await;
        };
        assert!(CALL.run(work).now_or_never().is_none());
        assert_eq!(seen.get(), CALL.caller);
        mark(3).note();
        START.make_current();
        assert_eq!(
            (CallerId::current(), Began::current(), Learnt::current().keys),
            (None, None, None)
        );
    }
}
