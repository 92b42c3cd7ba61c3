//! The batches of `tarn batch` and `tarn run`: commands whose closes do not wait for the store.
//!
//! A batch lasts as long as the directory handle on which it was begun, so it cannot outlive the
//! process that is to report its outcome. Its members descend from its [`BatchRoot`], and are named to it by its
//! [`BatchTag`]. Any other close is durable as usual.
//!
//! A *run* is a batch whose closes nobody outside may learn of until they are durable. Its gate holds its output at
//! [`Batches::barrier`], and [`Outsiders`](crate::Outsiders) does the same for the volume.
//!
//! These are not the batches of the log, which are groups of transactions.

mod failures;
mod options;
mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tarn_coordination::{LiveRun, Spell};
use tarn_estate::{Id, Section};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::context::Context;
use crate::error::require;
use crate::limits::BATCHES;
use crate::open::kept::KEPT_INTERVAL;
use crate::shares::{Shares, Slot};
use crate::{Cause, Errno, Handle, Io, Result};

/// How long a new run waits for failed ones to be killed, and for their locks to be released.
const REJOIN_PATIENCE: Duration = Duration::from_secs(5);

/// The number by which a process shows that it belongs to a batch.
///
/// The mount draws it at random, so that nobody can begin a batch that takes in other people's processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchTag(pub u64);

impl BatchTag {
    /// A tag travels as a resource limit, and these are limits that nobody would set or reach.
    const RANGE: Range<u64> = 1 << 62..1 << 63;
}

/// Which command a batch is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchKind {
    /// `tarn batch`.
    Plain,
    /// `tarn run`.
    Run,
}

/// Who has begun a batch.
#[derive(Clone, Copy, Default)]
pub struct BatchMaker {
    /// Its real user.
    pub user: u32,
    /// Its own process, until a run is given a keeper.
    pub root: BatchRoot,
}

/// The process from which all of a batch's members descend. A batch can outlast it.
#[derive(Clone, Copy, Default)]
pub struct BatchRoot {
    /// Its id.
    pub process: u32,
    /// What tells it from a later process with that id. `None` if it is inherited from a daemon that did not record that.
    pub started: Option<u64>,
    /// Whether it holds a run's gate, behind which all its descendants are.
    pub is_keeper: bool,
}

/// How the maker of a batch stands to an earlier one, which then answers for the new one's losses too.
#[derive(Clone, Copy)]
pub struct Outer {
    /// The earlier one.
    pub tag: BatchTag,
    /// Only then is the new one behind the same gate.
    pub is_member: bool,
}

#[derive(Default)]
struct Batch {
    /// If it is a run, the spell with whose end it fails.
    spell: Option<Spell>,
    /// `None` if it is inherited from a daemon that recorded none.
    maker: Option<BatchMaker>,
    /// `None` once it is ending.
    tag: Option<BatchTag>,
    /// The batch that its maker is in, which answers for its losses too.
    outer: Option<BatchTag>,
    /// Whether it has joined that one, and so has no gate of its own.
    is_guest: bool,
    defers_syncs: bool,
    /// A user besides its maker whose runs may be nested in it.
    shared_with: Option<u32>,
    /// The handles, open for writing, that members have closed and the kernel has not yet released.
    /// They can still hold writes: stores through a mapping, or those of a commit that failed.
    unreleased: BTreeSet<Handle>,
    /// The handles that members have opened for writing, and that are not yet released. If pages of a
    /// mapping are refused, the kernel fails the close by itself, and this mount never hears of it.
    opened: BTreeSet<Handle>,
    has_lost_writes: bool,
    /// Whether a member has let go of lost writes without hearing of that, as by an exit. That ends a run.
    has_untold_loss: bool,
    /// Whether it is a run whose gate has gone, or is going.
    is_aborted: bool,
    /// Whether a member's call has failed because this mount could not serve it.
    has_failed_call: bool,
    _slot: Option<Slot>,
    _live: Option<LiveRun>,
}

impl Batch {
    fn answers_for(&self, handle: Handle) -> bool {
        self.unreleased.contains(&handle) || self.opened.contains(&handle)
    }

    fn is_ended_run(&self) -> bool {
        (self.has_untold_loss || self.is_aborted) && self.spell.is_some()
    }
}

/// The commands that are running under `tarn batch` or `tarn run`.
pub struct Batches {
    context: Arc<Context>,
    /// By the handle on which each was begun.
    running: Mutex<BTreeMap<Handle, Batch>>,
    /// The tags of runs, and of the batches inside them, each with the handle and the spell of the run that gates it.
    gated: RwLock<BTreeMap<BatchTag, (Handle, Spell)>>,
    /// How many those are. It spares a mount with no run the lock.
    gated_count: AtomicUsize,
    /// How many runs have been ended, which spares the lock too.
    ended_count: watch::Sender<usize>,
    /// The handles that were opened for writing in runs that have gone, whose programs can take long to die.
    orphaned: Mutex<BTreeSet<Handle>>,
    shares: Shares,
}

impl Batches {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        let (running, gated, gated_count, ended_count, orphaned, shares) = Default::default();
        Self { context, running, gated, gated_count, ended_count, orphaned, shares }
    }

    /// Gives a lapse a moment to end, if it will by itself, so that a run can begin as soon as a failed one has ended.
    pub async fn await_rejoin(&self) {
        let _ = timeout(REJOIN_PATIENCE, self.context.mount.outlast_brief_lapse()).await;
    }

    /// Begins a batch, which lasts until it is ended or `directory` is released.
    pub fn begin(
        &self,
        directory: Handle,
        kind: BatchKind,
        maker: BatchMaker,
        outer: Option<Outer>,
    ) -> Result<BatchTag> {
        let open = self.context.open.handle(directory)?;
        require(open.is_directory, libc::ENOTDIR)?;
        // Counted first, so that no revival passes it by.
        let _live = (kind == BatchKind::Run).then(|| self.context.mount.count_run());
        let spell = (kind == BatchKind::Run).then(|| self.context.mount.spell()).transpose()?;
        let Range { start, end } = BatchTag::RANGE;
        let tag = BatchTag(start + self.context.host.random() % (end - start));
        let _slot = Some(self.shares.take(BATCHES).ok_or(Errno(libc::EAGAIN))?);
        let mut batches = self.running.lock();
        require(!batches.contains_key(&directory), libc::EBUSY)?;
        let batch = Batch {
            spell,
            maker: Some(maker),
            tag: Some(tag),
            outer: outer.map(|it| it.tag),
            _slot,
            _live,
            ..Batch::default()
        };
        batches.insert(directory, batch);
        self.change_gated(|gated| {
            let around = || gated.get(&outer.filter(|it| it.is_member)?.tag).copied();
            let run = spell.map(|spell| (directory, spell)).or_else(around);
            gated.extend(run.map(|run| (tag, run)));
        });
        self.record(directory, &batches[&directory]);
        self.context.open.openers(|openers| openers.note_run(directory, open.file.ino));
        Ok(tag)
    }

    fn change_gated(&self, change: impl FnOnce(&mut BTreeMap<BatchTag, (Handle, Spell)>)) {
        let mut gated = self.gated.write();
        change(&mut gated);
        self.gated_count.store(gated.len(), Ordering::SeqCst);
    }

    /// Whether there is a batch with this `tag`.
    pub fn has(&self, tag: BatchTag) -> bool {
        // A run's is found under a lock that requests share.
        BatchTag::RANGE.contains(&tag.0)
            && (self.gated.read().contains_key(&tag)
                || self.running.lock().values().any(|it| it.tag == Some(tag)))
    }

    /// The batches whose root has, or had, the id `process`.
    pub fn rooted_at(&self, process: u32) -> Vec<(BatchTag, BatchRoot)> {
        let batches = self.running.lock();
        let roots = batches.values().filter_map(|it| Some((it.tag?, it.maker?.root)));
        roots.filter(|(_, root)| root.process == process).collect()
    }

    /// How many batches and runs there are.
    pub(crate) fn count(&self) -> usize {
        self.running.lock().len()
    }

    /// Whether this mount has any run.
    pub fn has_run(&self) -> bool {
        self.gated_count.load(Ordering::SeqCst) > 0
    }

    /// The spell of the run on this mount that a process is a member of. `tag` is called only while there is a run.
    pub fn run_of(&self, tag: impl FnOnce() -> Option<BatchTag>) -> Option<Spell> {
        let tag = self.has_run().then(tag)??;
        self.gated.read().get(&tag).map(|(_, spell)| *spell)
    }

    fn spell_of(&self, run: Handle) -> Result<Spell> {
        self.running.lock().get(&run).and_then(|run| run.spell).ok_or(Errno(libc::EINVAL))
    }

    /// Waits, through any outage, until all that this mount has made or applied is durable. It fails for good once any
    /// such thing may have been lost since `run` began. It may be dropped.
    pub async fn barrier(&self, run: Handle) -> Result<()> {
        loop {
            let is_saving = self.is_saving_kept_writes(run);
            require(!self.has_ended(run), Cause::LostWrites)?;
            self.context.mount.barrier(self.spell_of(run)?).await?;
            if !is_saving && !self.is_saving_kept_writes(run) {
                return require(!self.has_ended(run), Cause::LostWrites);
            }
            sleep(KEPT_INTERVAL).await;
        }
    }

    /// Whether a member has left writes that an outage has kept, and their release is not over.
    fn is_saving_kept_writes(&self, run: Handle) -> bool {
        let kept = self.context.open.being_saved();
        let is_own = |batch: &Batch| kept.iter().any(|handle| batch.unreleased.contains(handle));
        self.running.lock().get(&run).is_some_and(is_own)
    }

    fn has_ended(&self, run: Handle) -> bool {
        self.running.lock().get(&run).is_some_and(Batch::is_ended_run)
    }

    /// Ends the runs that answer for `handle`, which has been let go of with a loss that no call has reported.
    pub fn note_untold_loss(&self, handle: Handle) {
        let is_chosen = |_, batch: &Batch| batch.answers_for(handle);
        self.end_those(&mut self.running.lock(), is_chosen, |it| it.has_untold_loss = true);
    }

    /// Ends the batches that are chosen, and with a run those of its guests, which share its fate.
    fn end_those(
        &self,
        batches: &mut BTreeMap<Handle, Batch>,
        is_chosen: impl Fn(Handle, &Batch) -> bool,
        end: fn(&mut Batch),
    ) {
        let chosen = batches.iter().filter(|(directory, it)| is_chosen(**directory, it));
        let runs = BTreeSet::from_iter(chosen.filter_map(|(_, it)| it.spell.and(it.tag)));
        for (directory, batch) in &mut *batches {
            let is_guest = batch.is_guest && batch.outer.is_some_and(|it| runs.contains(&it));
            if is_guest || is_chosen(*directory, batch) {
                end(batch);
                self.record(*directory, batch);
            }
        }
        self.count_ended(batches);
    }

    fn count_ended(&self, batches: &BTreeMap<Handle, Batch>) {
        let count = batches.values().filter(|it| it.is_ended_run()).count();
        self.ended_count.send_if_modified(|earlier| std::mem::replace(earlier, count) != count);
    }

    /// Whether a process is in a run that has been ended. `tag` is called only while there is such a run.
    pub fn has_ended_for(&self, tag: impl FnOnce() -> Option<BatchTag>) -> bool {
        let mut has_ended = false;
        if let Some(tag) = self.has_ended_run().then(tag).flatten() {
            self.for_each_around(tag, |_, batch| has_ended |= batch.is_ended_run());
        }
        has_ended
    }

    fn has_ended_run(&self) -> bool {
        self.has_run() && *self.ended_count.borrow() > 0
    }

    /// The handles that have been opened for writing in any run that an untold loss has ended, and that answers for `handle`, or whose member is closing it.
    pub fn ended_beside(
        &self,
        handle: Handle,
        closer: impl FnOnce() -> Option<BatchTag>,
    ) -> Vec<Handle> {
        if !self.has_ended_run() {
            return Vec::new();
        }
        let (is_member, batches) = (self.has_ended_for(closer), self.running.lock());
        let ended = batches
            .values()
            .filter(|it| it.has_untold_loss && it.is_ended_run())
            .filter(|it| is_member || it.answers_for(handle));
        ended.flat_map(|it| &it.opened).copied().collect()
    }

    /// The handles, open for writing, that members of `run` have closed and the kernel has not released.
    pub fn unreleased(&self, run: Handle) -> Vec<Handle> {
        self.running.lock().get(&run).into_iter().flat_map(|it| &it.unreleased).copied().collect()
    }

    /// Fails as soon as [`Self::barrier`] would. It may be dropped.
    pub async fn await_failure(&self, run: Handle) -> Result<()> {
        let (spell, mut ended) = (self.spell_of(run)?, self.ended_count.subscribe());
        let end = async { while !self.has_ended(run) && ended.changed().await.is_ok() {} };
        tokio::select! { biased; () = self.context.mount.outlast(spell) => {}, () = end => {} }
        Err(Io(Cause::LostWrites))
    }

    /// Whether a close of `handle` belongs to a batch, which then answers for that handle's writes.
    ///
    /// `closer` gives the tag of the closing process, and is called only while there is a batch.
    pub fn enter(&self, handle: Handle, closer: impl FnOnce() -> Option<BatchTag>) -> bool {
        if self.running.lock().is_empty() {
            return false;
        }
        let (Some(tag), writes) = (closer(), self.context.open.writable(handle).is_ok()) else {
            return false;
        };
        self.for_each_around(tag, |directory, batch| {
            if writes && batch.unreleased.insert(handle) {
                self.record_membership(directory, batch, handle);
            }
        })
    }

    /// Visits the batch that has `tag`, and those that it is nested in. Returns whether there is one.
    fn for_each_around(&self, tag: BatchTag, mut visit: impl FnMut(Handle, &mut Batch)) -> bool {
        let (mut batches, mut next) = (self.running.lock(), Some(tag));
        while next.is_some()
            && let Some((directory, batch)) = batches.iter_mut().find(|(_, it)| it.tag == next)
        {
            visit(*directory, batch);
            next = batch.outer;
        }
        next != Some(tag)
    }

    /// Has the batch of the process that has just opened `handle` for writing, if it is in one, answer
    /// for that handle's losses. `opener` is called only while there is a batch.
    pub fn note_open(&self, handle: Handle, opener: impl FnOnce() -> Option<BatchTag>) {
        if self.running.lock().is_empty() {
            return;
        }
        let Some(tag) = opener() else { return };
        self.for_each_around(tag, |directory, batch| {
            batch.opened.insert(handle);
            self.record_membership(directory, batch, handle);
        });
    }

    /// The first step of ending a batch: its members' closes are durable again from now on. A run goes on.
    ///
    /// The caller must see the writes of the returned handles committed, and then confirm the batch.
    pub fn end(&self, directory: Handle) -> Result<Vec<Handle>> {
        let mut batches = self.running.lock();
        let batch = batches.get_mut(&directory).ok_or(Errno(libc::EINVAL))?;
        if let Some(tag) = batch.tag.take_if(|_| batch.spell.is_none()) {
            self.change_gated(|gated| _ = gated.remove(&tag));
            self.record(directory, batch);
            let outer = batch.outer;
            self.unnest(&mut batches, tag, outer);
        }
        Ok(batches[&directory].unreleased.iter().copied().collect())
    }

    /// Puts the batches that were inside one that has `ended` into its `outer` one.
    fn unnest(
        &self,
        batches: &mut BTreeMap<Handle, Batch>,
        ended: BatchTag,
        outer: Option<BatchTag>,
    ) {
        for (directory, inner) in batches.iter_mut().filter(|(_, it)| it.outer == Some(ended)) {
            inner.outer = outer;
            self.record(*directory, inner);
        }
    }

    /// Waits until all that an ended batch wrote is durable. EIO if any of it may have been lost.
    pub async fn confirm(&self, directory: Handle) -> Result<()> {
        require(self.spell_of(directory).is_err(), libc::EINVAL)?;
        let life = self.context.open.handle(directory)?.opened_in;
        self.context.mount.flush().await?;
        self.context.mount.confirm_lease().await?;
        // Committed changes are lost only by a lapse, which lasts until the mount begins a new life.
        self.context.mount.check_life(life)?;
        let outcome = self.require_no_loss(directory);
        self.running.lock().remove(&directory).inspect(|batch| self.record_end(directory, batch));
        outcome
    }

    /// EIO if writes that the members made have been lost before their commit.
    pub fn require_no_loss(&self, directory: Handle) -> Result<()> {
        // Locked to the end, so that each handle is either still open or has told the batch.
        let batches = self.running.lock();
        let batch = batches.get(&directory).ok_or(Errno(libc::EINVAL))?;
        let has_lost_writes = |handle: &Handle| {
            self.context.open.handle(*handle).is_ok_and(|it| it.losses.lock().has_lost_writes())
        };
        let mut handles = batch.unreleased.union(&batch.opened);
        require(!batch.has_lost_writes && !handles.any(has_lost_writes), Cause::LostWrites)
    }

    /// A number that rises whenever anybody's writes on this mount may have been lost. A command whose
    /// processes cannot be told from the rest answers for all of those.
    pub fn count_losses(&self) -> u64 {
        self.context.open.losses.total()
    }

    /// Ends the batch that was begun on `handle`, and fails any that answers for writes that it lost.
    pub(crate) fn note_release(&self, handle: Handle, has_lost_writes: bool) {
        let mut batches = self.running.lock();
        if batches.get(&handle).is_some_and(|it| it.spell.is_some()) {
            self.end_those(
                &mut batches,
                |directory, _| directory == handle,
                |it| it.is_aborted = true,
            );
        }
        let ended = batches.remove(&handle).inspect(|batch| self.record_end(handle, batch));
        let run = ended.as_ref().filter(|batch| batch.spell.is_some());
        let (was_run, mut orphaned) = (run.is_some(), self.orphaned.lock());
        orphaned.extend(run.into_iter().flat_map(|run| &run.opened));
        orphaned.remove(&handle);
        drop(orphaned);
        if let Some((Some(ended), outer)) = ended.map(|batch| (batch.tag, batch.outer)) {
            self.unnest(&mut batches, ended, outer);
            self.count_ended(&batches);
            self.change_gated(|gated| {
                gated.retain(|tag, (run, _)| *tag != ended && *run != handle)
            });
        }
        for (directory, batch) in batches.iter_mut() {
            if batch.unreleased.remove(&handle) | batch.opened.remove(&handle) {
                batch.has_lost_writes |= has_lost_writes;
                has_lost_writes.then(|| self.record(*directory, batch));
                self.context.open.estate.remove(Section::Membership, Id(directory.0, handle.0));
            }
        }
        drop(batches);
        if was_run {
            self.context.mount.try_revival();
        }
    }
}
