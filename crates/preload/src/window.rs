//! The addresses at which this process sees a table.
//!
//! Other threads may be reading there at any moment. So a table is only ever mapped over, and they learn of that afterwards.

use core::ffi::CStr;
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::SeqCst;

use tarn_table::Table;

use crate::kernel;

/// Added to `USERS` once the addresses have been given back.
const CLOSED: usize = 1 << 62;

static ADDRESS: AtomicUsize = AtomicUsize::new(0);
static USERS: AtomicUsize = AtomicUsize::new(0);
/// A table's own generation would not show that it has gone and come back.
static CHANGES: AtomicUsize = AtomicUsize::new(0);

/// The addresses stay ours while any of these lasts.
pub(crate) struct Window {
    changes: usize,
}

impl Window {
    pub(crate) fn open() -> Option<Self> {
        let is_open = USERS.fetch_add(1, SeqCst) < CLOSED;
        let counted = Self { changes: CHANGES.load(SeqCst) };
        is_open.then_some(counted)
    }

    /// The result must not outlive this.
    pub(crate) fn table(&self) -> Option<Table<'static>> {
        // SAFETY: it is null, or that much is mapped there.
        unsafe { (ADDRESS.load(SeqCst) as *const [_; _]).as_ref() }.map(Table)
    }

    pub(crate) fn is_unchanged(&self) -> bool {
        CHANGES.load(SeqCst) == self.changes
    }

    /// Shows the table at `path`. Only one thread may call this at a time.
    pub(crate) fn show(&self, path: &CStr) -> Option<()> {
        CHANGES.fetch_add(1, SeqCst);
        // SAFETY: the addresses are ours.
        unsafe { kernel::map_table(path, ADDRESS.load(SeqCst)) }.map(|it| ADDRESS.store(it, SeqCst))
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        USERS.fetch_sub(1, SeqCst);
    }
}

/// Shows zeros, which are a table that nobody keeps.
pub(crate) fn blank() {
    if let Some(table) = Window::open().as_ref().and_then(Window::table) {
        // SAFETY: the addresses are ours until the end of this statement.
        unsafe { kernel::blank_table(table.0.as_ptr().addr()) };
    }
}

/// Gives the addresses back for good, unless another thread is using them.
pub(crate) fn close() {
    if USERS.compare_exchange(0, CLOSED, SeqCst, SeqCst).is_ok()
        && let address @ 1.. = ADDRESS.load(SeqCst)
    {
        // SAFETY: nobody is reading, and nobody can begin to.
        unsafe { kernel::unmap_table(address) };
    }
}
