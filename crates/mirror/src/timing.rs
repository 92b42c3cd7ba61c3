//! Every duration in this crate.

use std::time::Duration;

/// How often a wait looks for what nothing announces.
pub const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// A deadlock is assumed after this many looks. They are counted instead of time, so that a pause
/// of the daemon is not taken for one.
pub(crate) const LOOKS_BEFORE_DEADLOCK: usize = 4_000;
/// A call that the kernel will make again loses nothing by it, so it need not wait as long.
pub(crate) const LOOKS_BEFORE_RESTART: usize = 25;
/// A call that has started again already would fail, so it is given this much longer.
pub(crate) const SECOND_TRY_PATIENCE: Duration = Duration::from_secs(2);

/// How long news waits for a stamp to be seen. The stamp is then given up, which leaves the other receipts.
pub(crate) const NEWS_PATIENCE: Duration = Duration::from_millis(250);
/// How long another mount's `chown` waits for an inode's lock.
pub(crate) const IMPOSING_PATIENCE: Duration = Duration::from_millis(250);
/// How long a new size waits for the appends that began before it.
pub(crate) const PASSING_PATIENCE: Duration = Duration::from_millis(50);
/// How long a READ waits for a file's other pages to go, in order to raise its size.
pub(crate) const RAISING_PATIENCE: Duration = Duration::from_millis(250);
/// How long catching up may take before cruder means are used, well within the wait of another mount's close.
pub const CATCHING_UP_PATIENCE: Duration = Duration::from_millis(300);
/// How long before the end of a read lease the pages go. Dirty ones are written back first, which needs
/// that lease.
pub const REVOCATION_TIME: Duration = Duration::from_millis(200);

/// How long the kernel may remember a name. A busy program looks each one up again this often, which costs
/// it next to nothing, so a longer life would only lengthen the wait for a name that has become false.
pub const NAME_LIFE: Duration = Duration::from_millis(20);
/// A withdrawal of a name that takes this long is probably waiting for a lock whose holder waits at the gate.
pub(crate) const WITHDRAWAL_PATIENCE: Duration = Duration::from_millis(50);
/// No name is cached in a directory for this long after one directory has taken another's name there.
pub(crate) const UNSETTLED: Duration = Duration::from_secs(1);
/// How long a change may take to be stored, outages aside.
pub(crate) const STORING_TIME: Duration = Duration::from_secs(40);
/// How long the caller of a removal is given to take its reply. One that keeps running gives no receipt.
pub(crate) const RETURN_TIME: Duration = Duration::from_secs(1);

/// How long to wait for the FORGET requests that follow an eviction. A steward may be waiting too.
pub const FORGETTING_PATIENCE: Duration = Duration::from_millis(400);
/// How often to look for those.
pub(crate) const FORGETTING_INTERVAL: Duration = Duration::from_millis(2);
/// How long after a daemon's last reply its heir may answer. The names that the kernel has cached have expired by then.
pub const SUCCESSION_TIME: Duration = Duration::from_millis(100);
