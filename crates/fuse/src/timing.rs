//! Every duration in this crate. Those of the protocol, such as the deadline of a request, are in [`Timing`].

use std::time::Duration;

use tarn_fs::Timing;

/// How often a wait looks for what nothing announces, or tries again.
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_millis(1);

// Requests that have queued in the kernel during an outage, or that follow a lapse.

/// Long enough for the kernel to wake the next in line, on a busy machine.
pub(crate) const SUCCESSION: Duration = Duration::from_millis(500);
/// A wait for a call's path that is shorter than this is not taken off its deadline.
pub(crate) const SLOW_PATH: Duration = Duration::from_secs(2);
/// How long before the first request that failed another call may have joined the queue for its lock.
pub(crate) const HEAD_START: Duration = Duration::from_secs(5);
/// How long a thread may wait for its second try at a page or a rename. One that has been killed never makes it.
pub(crate) const SECOND_TRY_MAX: Duration = Duration::from_secs(5);
/// The longest that a thread gives way to others that get no processor.
pub(crate) const GIVING_WAY_MAX: Duration = Duration::from_secs(2);
/// How often it looks at them.
pub(crate) const GIVING_WAY_INTERVAL: Duration = Duration::from_millis(5);
/// A look at a process waits while that is in `exec`, which may in turn be waiting for the caller.
pub(crate) const LOST_LOCKS_PATIENCE: Duration = Duration::from_secs(10);

// Names.

/// A rename that has waited this long for another mount to save its file lets go of the kernel's locks.
pub(crate) const WAIT_UNDER_LOCKS_MAX: Duration = Duration::from_millis(250);
/// Two threads that change names this close together may soon keep each other waiting, and are taken to for so long.
pub(crate) const CROWD_GAP: Duration = Duration::from_millis(10);
pub(crate) const CROWD_MEMORY: Duration = Duration::from_secs(1);
/// Renames take turns only while changes hold their locks for longer than this.
pub(crate) const SLOW_CHANGE: Duration = Duration::from_millis(2);
/// A change that has nothing in its way, and has sent no request for this long, has probably failed.
pub(crate) const NEXT_REQUEST: Duration = Duration::from_millis(2);
/// A rename waits for its turn until no other has had one for so long, and at most for the second time.
pub(crate) const TURN_PATIENCE: Duration = Duration::from_millis(100);
pub(crate) const TURN_WAIT_MAX: Duration = Duration::from_secs(5);
/// How often the kernel's inodes are counted.
pub(crate) const CROWDING_INTERVAL: Duration = Duration::from_secs(2);
/// How long to wait for the FORGET requests that follow an eviction.
pub(crate) const FORGETTING_TIME: Duration = Duration::from_millis(200);
/// How long a directory that has stepped aside is kept there while calls wait for it.
pub(crate) const ASIDE_PATIENCE: Duration = Duration::from_millis(50);
/// How long a lookup waits for other calls' locks, before it makes do with a stand-in.
pub(crate) const LOOKUP_PATIENCE: Duration = Duration::from_secs(2);
/// How long a try to lend a node a name may wait for the parents' locks.
pub(crate) const LENDING_PATIENCE: Duration = Duration::from_secs(8);
/// How long an unseen caller's lookup waits to see a directory's lock free. The way there may need the caller's locks too.
pub(crate) const UNSEEN_RENAME_PATIENCE: Duration = Duration::from_secs(2);
/// Most directories are open only for a listing. Outlasting that saves the one restart that a call has.
pub(crate) const CLOSE_PATIENCE: Duration = Duration::from_millis(100);
/// Both of a call's tries, with their lookups, must fit its deadline.
pub(crate) const MOVE_PATIENCE: Duration = Duration::from_secs(15);
/// How long a call that has been turned back is expected to take to come again, if its end may not show.
pub(crate) const RESTART_TIME: Duration = Duration::from_secs(2);
/// For how much of that the replay for inotify leaves the directories on its path in place.
pub(crate) const SECOND_TRY_TIME: Duration = Duration::from_millis(50);
/// How long such a call and the replay wait for each other.
pub(crate) const PATH_PATIENCE: Duration = Duration::from_millis(250);
/// How long a call of our own may take before another way to its file is tried.
pub(crate) const DETOUR_DELAY: Duration = Duration::from_millis(20);

// Reads.

/// How long a READ first waits for the kernel to take a smaller size. Each wait is twice the last.
pub(crate) const SHRINKING_PATIENCE: Duration = Duration::from_millis(2);
pub(crate) const SHRINKING_PATIENCE_MAX: Duration = Duration::from_millis(600);
/// How long a page that could be stored to waits for the `write` call that has just changed it.
pub(crate) const CALL_PATIENCE: Duration = Duration::from_millis(20);
/// How long an heir waits for pages to be dropped, before it takes some to be dirty.
pub(crate) const CLEAN_DROP_PATIENCE: Duration = Duration::from_secs(1);
/// While no room for twins comes free, one READ in so long is answered nonetheless.
pub(crate) const ROOM_PATIENCE: Duration = Duration::from_millis(100);
/// How often it asks again for pages that are being withheld.
pub(crate) const WITHHOLDING_STEP: Duration = Duration::from_millis(250);
/// A request that waits for the store can hold a page for longer, and must not hold up the saving of changes.
pub(crate) const WITHDRAWAL_PATIENCE: Duration = Timing::READ_LEASE;

// Writes.

/// The steps in which a write counts the silence of the store.
pub(crate) const SILENCE_STEP: Duration = Duration::from_millis(250);
/// Refreshing the kernel's size may need the file's lock, which the writer has.
pub(crate) const REFRESH_PATIENCE: Duration = Duration::from_secs(2);
/// How long an append waits for others to share its commit. Like any change that nobody waits for,
/// the commit is then sent to the store within another second.
pub(crate) const GATHERING: Duration = Duration::from_secs(1);
/// How often a commit looks for a lull between pieces.
pub(crate) const LULL_INTERVAL: Duration = Duration::from_millis(2);
/// How often it looks whether the threads that take the kernel's lock are all in use.
pub(crate) const CROWD_INTERVAL: Duration = Duration::from_millis(250);
/// How long the end of a call waits for a look that is still paging its buffer in.
pub(crate) const LATE_LOOK_PATIENCE: Duration = Duration::from_secs(2);
/// Reaching the file may need the lock of a directory, whose holder may be waiting for the writer.
pub(crate) const WATCH_PATIENCE: Duration = Duration::from_secs(2);

// Runs.

/// How long a run rests before it tries again to commit what an outage has held up.
pub(crate) const OUTAGE_REST: Duration = Duration::from_millis(200);

// Tables.

/// A table goes once nobody has asked anything of it for this long, or up to twice that. Its readers then ask for another.
pub(crate) const TABLE_LIFE: Duration = Duration::from_secs(60);

// Replacing a daemon.

/// How long one of a [crowd](crate::crowds) keeps its turn.
pub(crate) const CROWD_TURN: Duration = Duration::from_secs(1);
/// How long a daemon that is to be replaced tries to find a moment at which nothing is under way.
pub(crate) const DRAIN_PATIENCE: Duration = Duration::from_secs(15);
/// For how much of that a long `read` makes it try again. The heir then gets that call's layout instead.
pub(crate) const READ_CALL_PATIENCE: Duration = Duration::from_secs(5);
/// How long it may hold changes back for each try. Its heir's start takes the rest of a second.
pub(crate) const HOLD_MAX: Duration = Duration::from_millis(450);
/// With a fast log, how much longer it may hold them while the last are checkpointed.
pub(crate) const CHECKPOINT_HOLD_MAX: Duration = Duration::from_millis(1500);
/// How much of that it waits for the saves that have only just begun, before it tries again or prolongs the pause.
pub(crate) const QUIETING_MAX: Duration = Duration::from_millis(150);
/// How long it waits beforehand for the others, while it holds nothing back. It never commits the writes of a descriptor that
/// has been open for less than this.
pub(crate) const SAVE_PATIENCE: Duration = Duration::from_secs(1);
/// How long programs go on between two tries.
pub(crate) const DRAIN_REST: Duration = Duration::from_millis(300);
/// A daemon that has served for this long was not killed by the requests that it was sent again.
pub(crate) const SHORT_LIFE: Duration = Duration::from_millis(100);
/// How long the first heir leaves the requests unread. It is usually serving long before.
pub(crate) const VIGIL_DELAY: Duration = Duration::from_secs(3);
/// How often an heir that cannot serve looks at them.
pub(crate) const VIGIL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a write-back waits for a look at its file's mappers, which blocks if one of them has just begun an `exec`.
pub(crate) const PIN_LOOK_PATIENCE: Duration = Duration::from_millis(500);
/// The longest for which such a look stands.
pub(crate) const PIN_TRUST_MAX: Duration = Duration::from_millis(100);
/// How long a call that confirms writes waits to learn whether the kernel still has a page that a read may have pinned.
pub(crate) const RETRIEVAL_PATIENCE: Duration = Duration::from_secs(10);
