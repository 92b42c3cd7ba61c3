//! POSIX operations and open files, on top of leased transactions.
//!
//! Each change of a name or an attribute asks its caller's [`Permissions`]. Every future here must be run
//! to its end, unless its documentation says that it may be dropped. Most finish on their first poll.
//!
//! A [`Filesystem`] has one part for each kind of operation, and all of them share a `context`.
//! Names and attributes change in one transaction each (`names`, `attributes`, `xattr`, `locks`).
//! Bytes take three steps: `write` stages them in their open file (`staged`, `pieces`),
//! `spill` uploads a large file's ahead of time, and `commit` turns them into `extents`. `read`
//! lays the staged bytes over the committed ones. Staging takes the file's token, which `handover` gives
//! to the next mount, and `baseline` checks changes whose token was lost. `limits` and `write::crowding` bound the work of
//! a call, and `quota` the size of the volume. `losses` records the writes that will never be saved,
//! and `marks` tell every mount of those and of the ones that are not saved yet (`marking`, `own_marks`).
//! `batches` and `rebuildable` are the two ways in which a user can spare closes the wait for the store.
//! `outsiders` has other programs wait for the closes of a run instead. `succession` passes all this from one daemon to the next.

mod account;
mod attributes;
mod baseline;
mod batches;
mod boxed;
mod commit;
mod context;
mod drafts;
mod error;
mod extents;
mod handle;
mod handles;
mod handover;
mod held_locks;
mod inode;
mod limits;
mod locks;
mod losses;
mod lost_pages;
mod makings;
mod mappers;
mod marking;
mod marks;
mod names;
mod open;
mod openers;
mod orphans;
mod outsiders;
mod own_marks;
mod parking;
mod permissions;
mod pieces;
mod privileges;
mod quota;
mod read;
mod rebuildable;
mod references;
mod rejoining;
mod shares;
mod sleep;
mod spill;
mod spilled;
mod staged;
mod streams;
mod succession;
mod usage;
mod wanted;
mod watch;
mod wholesale;
mod write;
mod xattr;

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tarn_coordination::Mount;
pub use tarn_coordination::{
    Alert, Alerts, Began, Call, CallContext, CallerId, Executor, Expense, Fed, Feed, FeedPosition,
    Interest, Learnt, Leases, Life, Mark, MountError, MountState, Mounted, Party, Replica, Setup,
    Suspension, Tenure, Timing, User, Vitals, VolumeStatus, execute_will, unless_interrupted,
    unless_left_in_flight,
};
use tarn_estate::Estate;
use tarn_format::Totals;
use tarn_host::Task;

pub use attributes::Inodes;
pub use attributes::at_hand::AtHand;
pub use batches::{BatchKind, BatchMaker, BatchRoot, BatchTag, Batches, Outer};
pub use boxed::boxed;
pub use commit::Commits;
pub use context::Options;
pub use error::{Cause, Errno, Error, Io, Result};
pub use handle::Handle;
pub use handles::{Handles, OpenMode};
pub use handover::{BetweenCalls, WriteBack};
pub use inode::Stat;
pub use locks::{FileLocks, LockRequest, StagedWrites};
pub use lost_pages::Discards;
pub use makings::{Making, Makings};
pub use names::{Listed, Made, Names};
pub use open::Syncer;
pub use outsiders::Outsiders;
pub use permissions::{Permissions, Place, Trusted};
pub use privileges::CAPABILITIES;
pub use quota::{Quotas, Space};
pub use read::{Excerpt, Layout, LayoutRecord, Reads};
pub use rebuildable::Rebuildable;
pub use references::References;
pub use rejoining::Rejoining;
pub use sleep::Sleep;
pub use staged::{Author, Position};
pub use succession::{Succession, Unsaved};
pub use wanted::{AttributeChanges, NewNode, RenameMode, SetTime};
pub use watch::entries::{EntryChange, EntryEvent, EntryTable, Link};
pub use watch::{Changes, PathChange, PathEvent, Watcher};
pub use write::Writes;
pub use write::payload::Payload;
pub use xattr::{XattrMode, Xattrs};

use context::Context;
use handover::Handovers;
use open::OpenFiles;
use spill::Spiller;
use succession::Inheritance;

/// One mount of a volume. Dropping it without unmounting is a crash.
#[expect(missing_docs, reason = "each part is described with its type")]
pub struct Filesystem {
    context: Arc<Context>,
    handovers: Arc<Handovers>,
    _handing_over: Task,
    _keeping_marks: Task,
    /// Whether it is a snapshot, so that no answer can go out of date.
    pub never_changes: bool,
    pub quotas: Arc<Quotas>,
    pub commits: Arc<Commits>,
    pub writes: Arc<Writes>,
    pub locks: Arc<FileLocks>,
    pub reads: Arc<Reads>,
    pub batches: Arc<Batches>,
    pub rebuildable: Arc<Rebuildable>,
    pub handles: Arc<Handles>,
    pub names: Arc<Names>,
    pub inodes: Arc<Inodes>,
    pub xattrs: Arc<Xattrs>,
    pub changes: Arc<Changes>,
    pub rejoining: Rejoining,
    pub outsiders: Outsiders,
    pub sleep: Sleep,
    pub succession: Succession,
}

impl Filesystem {
    /// Returns once the volume can be used.
    pub async fn mount(setup: Setup, options: Options) -> Result<Arc<Self>, MountError> {
        Self::mount_with(setup, options, Estate::default()).await
    }

    /// The same for a mount that may have an heir, or be one.
    pub async fn mount_with(
        setup: Setup,
        options: Options,
        estate: Estate,
    ) -> Result<Arc<Self>, MountError> {
        let (host, store) = (setup.host.clone(), setup.store.clone());
        let never_changes = store.is_head_fixed();
        let inheritance = Inheritance::take(&estate)?;
        let mount = Mount::start_with(setup, estate.clone(), inheritance.has_stakes()).await?;
        if options.rejoin {
            mount.allow_revival();
        }
        let (open, references) = (OpenFiles::new(estate.clone()), Default::default());
        let context = Arc::new(Context { host, options, mount, open, references });
        let weak = Arc::downgrade(&context);
        context.mount.find_staged_with(Box::new(move || {
            weak.upgrade().map(|context| context.open.take_audiences()).unwrap_or_default()
        }));
        let quotas = Quotas::new(context.clone());
        let spiller = Arc::new(Spiller::new(context.clone(), store));
        let held = Arc::new(held_locks::Held::new(estate));
        let reads = Arc::new(Reads::new(context.clone(), held.clone()));
        let commits =
            Arc::new(Commits::new(context.clone(), quotas.clone(), spiller.clone(), reads.clone()));
        let locks = Arc::new(FileLocks::new(context.clone(), commits.clone(), held));
        let writes = Arc::new(Writes::new(
            context.clone(),
            quotas.clone(),
            spiller.clone(),
            commits.clone(),
            reads.clone(),
        ));
        let batches = Arc::new(Batches::new(context.clone()));
        let rebuildable = Arc::new(Rebuildable::new(context.clone()));
        let handles = Arc::new(Handles::new(
            context.clone(),
            quotas.clone(),
            commits.clone(),
            writes.clone(),
            locks.clone(),
            batches.clone(),
            rebuildable.clone(),
        ));
        let names = Arc::new(Names::new(
            context.clone(),
            quotas.clone(),
            commits.clone(),
            rebuildable.clone(),
        ));
        let inodes = Arc::new(Inodes::new(
            context.clone(),
            commits.clone(),
            writes.clone(),
            handles.clone(),
        ));
        let xattrs = Arc::new(Xattrs::new(context.clone(), commits.clone()));
        let changes = Arc::new(Changes::new(context.clone()));
        let handovers = Arc::new(Handovers {
            context: context.clone(),
            commits: commits.clone(),
            between_calls: Default::default(),
            write_back: Default::default(),
        });
        let rejoining = Rejoining::new(context.clone(), locks.clone());
        let succession = Succession {
            context: context.clone(),
            locks: locks.clone(),
            batches: batches.clone(),
            quotas: quotas.clone(),
        };
        succession.inherit(inheritance).await?;
        Ok(Arc::new(Self {
            succession,
            _handing_over: Task::spawn(&context.host, handovers.clone().serve()),
            _keeping_marks: Task::spawn(&context.host, context.clone().keep_marks()),
            handovers,
            never_changes,
            outsiders: Outsiders::new(context.clone()),
            sleep: Sleep::new(context.clone(), batches.clone()),
            context,
            quotas,
            commits,
            writes,
            locks,
            reads,
            batches,
            rebuildable,
            handles,
            names,
            inodes,
            xattrs,
            changes,
            rejoining,
        }))
    }

    /// Commits everything, gives back the leases and stops. EIO if something could not be saved.
    pub async fn unmount(&self) -> Result<()> {
        // As one call, so that in an outage the files do not each wait for a deadline of their own.
        self.begin_waiting().run(self.commit_all_and_leave()).await
    }

    /// Drops from memory what the disk cache keeps for every fork on the machine.
    pub fn shed_inherited(&self) {
        self.context.mount.reader().shed_inherited();
    }

    /// Gives up the right to write.
    pub fn lapse(&self, reason: &str) {
        self.context.mount.lapse(reason);
    }

    /// Gives all the waits between now and the end of the unmount one deadline.
    pub fn note_stopping(&self) {
        self.context.mount.note_stopping();
    }

    async fn commit_all_and_leave(&self) -> Result<()> {
        self.context.mount.begin_unmounting();
        let mut committed = Ok(());
        for file in self.context.open.files() {
            if self.commits.is_abandoned(&file) {
                tracing::warn!("inode {} was being rewritten, and keeps its old bytes", file.ino);
            } else {
                committed = committed.and(self.commits.commit_file(&file).await);
            }
        }
        // An abandoned rewrite keeps its mark, so that no other mount puts the file in place as it is.
        self.context.update_marks_for_good().await;
        self.context.mount.leave().await?;
        // Whatever kept one file from being committed, the caller asked about none of them.
        committed.map_err(|error| if let Io(_) = error { error } else { Io(Cause::LostWrites) })
    }

    /// Checkpoints, compacts and deletes now.
    pub async fn collect_garbage(&self) -> Result<()> {
        Ok(self.context.mount.collect_garbage().await?)
    }

    /// Word of other mounts' commits, for whoever keeps files' bytes without asking.
    pub fn alerts(&self) -> Alerts {
        self.context.mount.alerts()
    }

    /// For how much longer other mounts' closes would wait for an alert that does not arrive.
    pub fn read_lease_left(&self) -> Duration {
        self.context.mount.read_lease_left()
    }

    /// Whether the read lease has run out, so that nothing may stay cached.
    pub fn is_between_read_leases(&self) -> bool {
        self.context.mount.is_between_read_leases()
    }

    /// Whether the kernel must be given no page yet, though files can be read. That ends within seconds.
    pub fn withholds_pages(&self, margin: Duration) -> bool {
        self.context.mount.withholds_pages(margin)
    }

    /// Has the read lease renewed for the next few seconds, as an operation does.
    pub fn keep_read_lease(&self) {
        self.context.mount.keep_read_lease();
    }

    /// Ends once the read lease is longer than it is at this call.
    pub fn next_renewal(&self) -> impl Future<Output = ()> {
        self.context.mount.next_renewal()
    }

    /// The start of a call that arrives now.
    pub fn begin_waiting(&self) -> Began {
        Began::At(self.context.host.now())
    }

    /// See [`Mount::leave_will_with`].
    pub fn leave_will_with(&self, executor: Executor) {
        self.context.mount.leave_will_with(executor);
    }

    /// Whether a call that has just failed may have done so for want of the steward or the store.
    pub fn is_in_outage(&self) -> bool {
        self.context.mount.is_in_outage()
    }

    /// Says that a call has waited for the steward or the store for as long as any may.
    pub fn note_giving_up(&self) {
        self.context.mount.note_giving_up();
    }

    /// Waits for `work`. That may take any time, but in an outage no longer than the running call's deadline.
    pub async fn unless_outage_lasts<F: Future>(&self, work: Pin<&mut F>) -> Result<F::Output> {
        Ok(self.context.mount.await_fetch(work).await?)
    }

    /// Waits, for however long it takes, until a change is worth trying again.
    pub async fn outlast_outage(&self) {
        self.context.mount.outlast_outage().await;
    }

    /// Waits, for however long it takes, until this mount can read.
    pub async fn outlast_silence(&self) {
        self.context.mount.outlast_silence().await;
    }

    /// From now on, what `references` hold is kept as if it were open. Call it at most once.
    pub fn heed(&self, references: Arc<dyn References>) {
        let _ = self.context.references.set(references.clone());
        self.context.mount.spare_also(Box::new(move |orphans| references.among(orphans)));
    }

    /// From now on, the commits that other mounts' writes bring about run through `between_calls`. Call it at most once.
    pub fn commit_only(&self, between_calls: BetweenCalls) {
        let _ = self.handovers.between_calls.set(between_calls);
    }

    /// From now on, `write_back` fetches the stores that another mount wants saved. Call it at most once.
    pub fn fetch_stores_with(&self, write_back: WriteBack) {
        let _ = self.handovers.write_back.set(write_back);
    }

    /// See [`Mount::abandon_calls_at`].
    pub fn abandon_calls_at(&self, abandonment: tarn_coordination::Abandonment) {
        self.context.mount.abandon_calls_at(abandonment);
    }

    /// What the volume held at its last checkpoint.
    pub fn totals(&self) -> Totals {
        self.context.mount.totals()
    }

    /// How this mount is doing.
    pub fn vitals(&self) -> Vitals {
        self.context.mount.vitals()
    }

    /// Drops from memory what can be read again from the disk cache, if there is one.
    pub fn shed_caches(&self) {
        self.context.mount.shed_caches();
        self.succession.estate().shrink();
    }

    /// Who has the volume mounted.
    pub async fn status(&self) -> Result<VolumeStatus, MountError> {
        self.context.mount.status().await
    }
}
