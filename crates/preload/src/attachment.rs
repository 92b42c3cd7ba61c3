//! Getting the table that suits this process, and giving it up.
//!
//! The daemon chooses it, by the process's credentials and namespaces. A child may have others, so it asks again.

use core::ffi::CStr;
use core::ptr::null_mut;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};
use core::sync::atomic::{AtomicPtr, AtomicU32, AtomicU64};

use tarn_table::{FOLDER, Request, Table};

use crate::kernel::{self, AT_FDCWD, Credentials, Place};
use crate::window::{self, Window};

/// After a try that got no table, so many calls go by before the next.
const CALLS_BETWEEN_TRIES: u32 = 256;

const DETACHED: u64 = 0;
/// Other threads, and signal handlers, make real calls meanwhile.
const ATTACHING: u64 = 1;

/// Leads to one of the constants above, or else the [`state_for`] the credentials that the table is for. A child finds `DETACHED`.
static STATE: AtomicPtr<AtomicU64> = AtomicPtr::new(null_mut());
/// The mount from which the table has come.
static MOUNT: AtomicU64 = AtomicU64::new(0);
static CALLS_TO_SKIP: AtomicU32 = AtomicU32::new(0);
/// Most opens succeed, so a table would only cost a program that makes no more than these.
static OPENS_TO_SKIP: AtomicU32 = AtomicU32::new(16);

/// One call's use of the table.
pub(crate) struct Reading {
    pub(crate) table: Table<'static>,
    window: Window,
    generation: u64,
    state: u64,
}

impl Reading {
    /// Begins to read the table that this process has, if that is still kept.
    pub(crate) fn begin() -> Option<Self> {
        let window = Window::open()?;
        let table = window.table()?;
        let (generation, state) = (table.generation(), state()?.load(SeqCst));
        (state > ATTACHING && table.is_kept()).then_some(Self { table, window, generation, state })
    }

    /// Whether all that has been read was true.
    pub(crate) fn confirm(&self) -> bool {
        self.table.confirm(self.generation, kernel::now) && self.window.is_unchanged()
    }

    /// Whether the table is of the filesystem that `place` is in.
    pub(crate) fn covers(&self, root: &CStr, place: Place) -> bool {
        // Once its mount has gone, the number can go to another filesystem before the daemon has noticed.
        let mount = MOUNT.load(SeqCst);
        if self.table.identity().device != place.device {
            return false;
        }
        let is_mounted = place.mount == mount || is_at(root, mount);
        if !is_mounted {
            self.detach();
        }
        is_mounted
    }

    /// The calling thread's credentials, if the table is for those.
    pub(crate) fn check_credentials(&self) -> Option<Credentials> {
        let same = Some(kernel::credentials()?).filter(|present| state_for(present) == self.state);
        if same.is_none() {
            self.detach();
        }
        same
    }

    /// Asks the daemon of the mount at `root` to publish the names on `path` from `directory`, which it may not be able to.
    #[inline(never)]
    pub(crate) fn ask_for(&self, root: &CStr, directory: u64, path: &[u8]) -> Option<()> {
        let first = || path.split(|byte| *byte == b'/').next();
        let path = Some(path).filter(|it| it.len() <= Request::PATH_BYTES_MAX).or_else(first)?;
        let request = Request::Publish(self.table.identity().secret, directory, path);
        let is_heard = kernel::get_attribute(root, request.encode(&mut [0; _])?, &mut []);
        if !is_heard {
            self.detach();
        }
        is_heard.then_some(())
    }

    fn detach(&self) {
        state().inspect(|it| _ = it.compare_exchange(self.state, DETACHED, SeqCst, SeqCst));
    }
}

/// Tries to get a table, if the mount at `root` has this `device`.
pub(crate) fn attach(root: &CStr, device: (u32, u32), is_for_open: bool) -> Option<Reading> {
    let skips =
        |left: &AtomicU32| left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
    if is_for_open && skips(&OPENS_TO_SKIP)
        || skips(&CALLS_TO_SKIP)
        || kernel::place(AT_FDCWD, root)?.device != device
    {
        return None;
    }
    if state().is_none() {
        // A thread that loses this race has wasted a page of addresses.
        _ = STATE.compare_exchange(null_mut(), kernel::word_wiped_on_fork()?, SeqCst, SeqCst);
    }
    if state()?.swap(ATTACHING, SeqCst) == ATTACHING {
        return None;
    }
    let outcome = map(root).unwrap_or_else(|| {
        window::blank();
        CALLS_TO_SKIP.store(CALLS_BETWEEN_TRIES, Relaxed);
        DETACHED
    });
    state()?.store(outcome, SeqCst);
    Reading::begin()
}

#[inline(never)]
fn map(root: &CStr) -> Option<u64> {
    let (window, mount) = (Window::open()?, kernel::place(AT_FDCWD, root)?.mount);
    let (state, mut path) = (state_for(&kernel::credentials()?), [0; 128]);
    kernel::get_attribute(root, Request::Attach.encode(&mut [0; _])?, &mut path).then_some(())?;
    let name = CStr::from_bytes_until_nul(&path).ok();
    let shown = name.filter(|_| path.starts_with(FOLDER.as_bytes())).and_then(|it| window.show(it));
    // The path is the right to read the table, which this process may later give up.
    // SAFETY: it is our own array.
    unsafe { (&raw mut path).write_volatile([0; _]) };
    MOUNT.store(mount, SeqCst);
    // Another thread's `setuid` changes this one's credentials too.
    (shown.is_some() && is_at(root, mount) && state_for(&kernel::credentials()?) == state)
        .then_some(state)
}

fn is_at(root: &CStr, mount: u64) -> bool {
    kernel::place(AT_FDCWD, root).is_some_and(|it| it.mount == mount)
}

fn state() -> Option<&'static AtomicU64> {
    // SAFETY: it is null, or has been mapped for good.
    unsafe { STATE.load(SeqCst).as_ref() }
}

fn state_for(credentials: &Credentials) -> u64 {
    credentials.digest.max(ATTACHING + 1)
}
