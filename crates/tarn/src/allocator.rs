//! The program's allocator, which is jemalloc (`journal/allocators.md`).

use std::ptr::null_mut;

use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Jemalloc = Jemalloc;

/// Gives every free page back to the kernel. Left to itself, jemalloc does that only as it is used.
///
/// The C libraries, such as zstd, still allocate from libc.
pub(crate) fn return_freed_pages() {
    // 4096 stands for all arenas.
    for control in [c"thread.tcache.flush", c"arena.4096.purge"] {
        // SAFETY: these controls read and write no value.
        unsafe {
            tikv_jemalloc_sys::mallctl(control.as_ptr(), null_mut(), null_mut(), null_mut(), 0)
        };
    }
    // SAFETY: it takes no pointer, and locks what it changes.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0)
    };
}
