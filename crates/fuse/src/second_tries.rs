//! The kernel starts a call again after ESTALE, but only once. This knows which threads' calls have had their turn.
//!
//! Nothing in a request shows that. A call is known by its registers and its paths, and a loop repeats even those. So a
//! record also follows its thread's requests, and ends with the call's last. Only a call that ends at a directory's
//! GETATTR, such as `chdir`, has no last request that can be told.
//!
//! A rename uses its turn to wait for another mount without the kernel's locks, which would hold up every rename on this
//! one, and every lookup in two directories. The wait goes on in the first GETATTR of its second try, which holds none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_fs::{CallContext, Errno, Result, Timing, boxed};
use tarn_linux::dentry::NodeId;
use tarn_linux::notifier::Notifier;
use tarn_linux::sharded::{Sharded, sharded};
use tarn_linux::threads::{Looks, SystemCall, Thread};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::timing::{RESTART_TIME, SECOND_TRY_MAX, WAIT_UNDER_LOCKS_MAX};

pub(crate) struct SecondTries {
    estate: Estate,
    looks: Arc<Looks>,
    threads: Sharded<Thread, SecondTry>,
}

struct SecondTry {
    /// When its call was given ESTALE.
    since: Instant,
    /// What that was, if it could be seen.
    call: Option<Call>,
    stage: Stage,
    wait: Option<JoinHandle<Result<()>>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The kernel may yet repeat a lookup of the first try. The second begins with a GETATTR.
    TurnedBack,
    Walking,
    /// A lookup has left no path to walk. Only that of a rename's target can follow, and at once.
    LookedUp,
    /// A GETATTR has come since, so the next lookup is another call's.
    Checking,
}

#[derive(Clone)]
struct Call {
    registers: SystemCall,
    /// The names in its paths, if those could be read.
    paths: Option<Vec<Vec<Vec<u8>>>>,
}

impl Call {
    fn may_be(&self, other: &Self) -> bool {
        self.registers == other.registers
            && self.paths.as_ref().zip(other.paths.as_ref()).is_none_or(|(one, other)| one == other)
    }
}

/// The kernel starts only some calls again, and these are among them.
async fn is_renaming(thread: Thread) -> bool {
    thread.waiting_call().await.is_some_and(|call| call.is_known() && call.renames())
}

impl SecondTries {
    pub(crate) fn new(estate: Estate, looks: Arc<Looks>) -> Self {
        Self { estate, looks, threads: sharded() }
    }

    pub(crate) fn bequeath(&self) {
        self.threads.iter().for_each(|it| self.record(*it.key()));
    }

    /// Their waits have ended with the predecessor, and begin again under the locks.
    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        for (Id(thread, _), ()) in self.estate.take(Section::SecondTry)? {
            self.begin(Thread(thread as u32), None);
        }
        Ok(())
    }

    fn record(&self, thread: Thread) {
        self.estate.put(Section::SecondTry, u64::from(thread.0), || ());
    }

    /// Call this before a request of a call with a path is answered with ESTALE.
    pub(crate) async fn note(&self, thread: Thread) {
        self.begin(thread, self.look_at(thread).await);
    }

    fn begin(&self, thread: Thread, call: Option<Call>) {
        if self.threads.len().is_power_of_two() {
            self.threads.retain(|thread, it| {
                let is_over = it.since.elapsed() > 2 * Timing::OPERATION_DEADLINE;
                is_over.then(|| self.estate.remove(Section::SecondTry, u64::from(thread.0)));
                !is_over
            });
        }
        // An heir does not know how far a call has come, and the requests of unseen callers cannot be told apart.
        let stage = if call.is_some() { Stage::TurnedBack } else { Stage::Walking };
        let wait = self.threads.get_mut(&thread).and_then(|mut it| it.wait.take());
        self.threads.insert(thread, SecondTry { since: Instant::now(), call, stage, wait });
        self.record(thread);
    }

    async fn look_at(&self, thread: Thread) -> Option<Call> {
        let registers = thread.waiting_call().await?;
        let changed = registers.changed_paths().into_iter().map(|(path, _)| path);
        let paths = Vec::from_iter(registers.opened_path().into_iter().chain(changed));
        let read = move || paths.into_iter().map(|path| thread.names_at(path)).collect();
        Some(Call { registers, paths: self.looks.at(thread, read).await })
    }

    /// Call this for each GETATTR, before anything asks about its call.
    pub(crate) fn note_check(&self, thread: Thread) {
        self.advance(thread, |stage| match stage {
            Stage::TurnedBack | Stage::Walking => Stage::Walking,
            Stage::LookedUp | Stage::Checking => Stage::Checking,
        });
    }

    /// The same for each LOOKUP.
    pub(crate) fn note_lookup(&self, thread: Thread) {
        if self.threads.get(&thread).is_some_and(|it| it.stage == Stage::Checking) {
            self.end(thread);
        }
    }

    /// Notes a lookup that has found nothing. An `open` may look the same name up again, after a GETATTR.
    pub(crate) fn note_miss(&self, thread: Thread) {
        let renames = |it: &SecondTry| it.call.as_ref().is_some_and(|it| it.registers.renames());
        if self.threads.get(&thread).is_some_and(|it| renames(&it)) {
            self.note_end_of_path(thread);
        }
    }

    /// Notes a lookup that has found a file, or a rename's target.
    pub(crate) fn note_end_of_path(&self, thread: Thread) {
        self.advance(thread, |stage| if stage == Stage::Walking { Stage::LookedUp } else { stage });
    }

    fn advance(&self, thread: Thread, next: impl FnOnce(Stage) -> Stage) {
        if let Some(mut it) = self.threads.get_mut(&thread).filter(|_| !thread.is_unseen()) {
            it.stage = next(it.stage);
        }
    }

    /// Notes the answer to a call's last request.
    pub(crate) fn end(&self, thread: Thread) {
        if !thread.is_unseen() && self.threads.remove(&thread).is_some() {
            self.estate.remove(Section::SecondTry, u64::from(thread.0));
        }
    }

    /// Whether the call of `thread`, which waits for our reply, may be in its second try.
    pub(crate) async fn has_had_turn(&self, thread: Thread) -> bool {
        self.age(thread).await.is_some()
    }

    /// The same for a call whose end may not show, and which is then taken to be over soon.
    pub(crate) async fn has_just_had_turn(&self, thread: Thread) -> bool {
        self.age(thread).await.is_some_and(|age| age < RESTART_TIME)
    }

    /// The same for a call that must be a rename.
    pub(crate) async fn is_renaming_again(&self, thread: Thread) -> bool {
        self.has_had_turn(thread).await && is_renaming(thread).await
    }

    async fn age(&self, thread: Thread) -> Option<Duration> {
        let (since, first) = {
            let it = self.threads.get(&thread).filter(|it| it.stage != Stage::TurnedBack)?;
            (it.since, it.call.clone())
        };
        if let Some(first) = first
            && boxed(|| self.look_at(thread)).await.is_some_and(|call| !call.may_be(&first))
        {
            self.end(thread);
            return None;
        }
        Some(since.elapsed())
    }

    /// Call this for each GETATTR of a directory. If the wait fails, so does the call, as its rename would have.
    pub(crate) async fn go_on_waiting(&self, thread: Thread) -> Result<()> {
        let waiting =
            self.threads.get_mut(&thread).and_then(|mut it| Some((it.since, it.wait.take()?)));
        let Some((since, wait)) = waiting else { return Ok(()) };
        // The second try may have ended without a GETATTR, and the wait is nothing to a later call.
        match since.elapsed() < SECOND_TRY_MAX && Box::pin(is_renaming(thread)).await {
            true => wait.await.unwrap_or(Ok(())),
            false => Ok(()),
        }
    }

    /// Runs a `wait` of the first try of a rename from `directory`. If it takes long, the call starts again.
    pub(crate) async fn wait_without_locks(
        &self,
        notifier: &Notifier,
        thread: Thread,
        directory: NodeId,
        mut wait: BoxFuture<'static, Result<()>>,
    ) -> Result<()> {
        if let Ok(outcome) = timeout(WAIT_UNDER_LOCKS_MAX, &mut wait).await {
            return outcome;
        }
        if !is_renaming(thread).await {
            return wait.await;
        }
        let wait = Some(tokio::spawn(CallContext::current().run(wait)));
        let (since, stage) = (Instant::now(), Stage::TurnedBack);
        self.threads.insert(thread, SecondTry { since, call: None, stage, wait });
        notifier.void_replies(directory);
        Err(Errno(libc::ESTALE))
    }
}
