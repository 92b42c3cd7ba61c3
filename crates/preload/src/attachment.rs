//! Getting the table that suits this process, and giving it up.
//!
//! The daemon chooses it, by the process's credentials and namespaces. A child may have others, so it asks again.
//! A new table is mapped over the old one, so a thread that is still reading finds only that the generation has changed.

use core::ffi::CStr;
use core::ptr::null_mut;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};
use core::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64, AtomicUsize};

use tarn_table::{FOLDER, Request, Table};

use crate::kernel::{self, AT_FDCWD, Credentials};

/// After a try that got no table, so many calls go by before the next.
const CALLS_BETWEEN_TRIES: u32 = 256;

const DETACHED: u64 = 0;
/// Other threads, and signal handlers, make real calls meanwhile.
const ATTACHING: u64 = 1;

/// Leads to one of the constants above, or else the [`state_for`] the credentials that the table is for. A child finds `DETACHED`.
static STATE: AtomicPtr<AtomicU64> = AtomicPtr::new(null_mut());
static ADDRESS: AtomicUsize = AtomicUsize::new(0);
static CALLS_TO_SKIP: AtomicU32 = AtomicU32::new(0);
/// Most opens succeed, so a table would only cost a program that makes no more than these.
static OPENS_TO_SKIP: AtomicU32 = AtomicU32::new(16);
static IS_RETIRED: AtomicBool = AtomicBool::new(false);

/// One call's use of the table.
pub(crate) struct Reading {
    pub(crate) table: Table<'static>,
    generation: u64,
    state: u64,
}

impl Reading {
    /// Begins to read the table that this process has, if that is still kept.
    pub(crate) fn begin() -> Option<Self> {
        // SAFETY: it is null, or a table has been mapped there for good.
        let table = Table(unsafe { (ADDRESS.load(SeqCst) as *const [_; _]).as_ref() }?);
        let (generation, state) = (table.generation(), state()?.load(SeqCst));
        (state > ATTACHING && table.is_kept()).then_some(Self { table, generation, state })
    }

    /// Whether all that has been read was true.
    pub(crate) fn confirm(&self) -> bool {
        self.table.confirm(self.generation, kernel::now)
    }

    /// The calling thread's credentials, if the table is for those.
    pub(crate) fn check_credentials(&self) -> Option<Credentials> {
        let same = Some(kernel::credentials()?).filter(|present| state_for(present) == self.state);
        if same.is_none() {
            self.detach();
        }
        same
    }

    /// Asks the daemon of the mount at `root` to publish `name` in `directory`, which it may not be able to.
    #[inline(never)]
    pub(crate) fn ask_for(&self, root: &CStr, directory: u64, name: &[u8]) -> Option<()> {
        let request = Request::Publish(self.table.identity().secret, directory, name);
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
        CALLS_TO_SKIP.store(CALLS_BETWEEN_TRIES, Relaxed);
        DETACHED
    });
    state()?.store(outcome, SeqCst);
    Reading::begin()
}

#[inline(never)]
fn map(root: &CStr) -> Option<u64> {
    let (state, mut path) = (state_for(&kernel::credentials()?), [0; 128]);
    kernel::get_attribute(root, Request::Attach.encode(&mut [0; _])?, &mut path).then_some(())?;
    let path =
        CStr::from_bytes_until_nul(&path).ok().filter(|_| path.starts_with(FOLDER.as_bytes()))?;
    // SAFETY: only the thread that is attaching sets the address.
    ADDRESS.store(unsafe { kernel::map_table(path, ADDRESS.load(SeqCst)) }?, SeqCst);
    // Another thread's `setuid` changes this one's credentials too.
    (state_for(&kernel::credentials()?) == state).then_some(state)
}

/// From now on this program and its forks make only real calls.
pub(crate) fn retire() {
    IS_RETIRED.store(true, SeqCst);
}

pub(crate) fn is_retired() -> bool {
    IS_RETIRED.load(SeqCst)
}

fn state() -> Option<&'static AtomicU64> {
    // SAFETY: it is null, or has been mapped for good.
    unsafe { STATE.load(SeqCst).as_ref() }
}

fn state_for(credentials: &Credentials) -> u64 {
    credentials.digest.max(ATTACHING + 1)
}
