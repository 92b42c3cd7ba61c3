//! What this library takes from the C library. All of it is weak, since the loader would otherwise refuse a program that has none.
//!
//! Such a program calls none of our functions, so only the code that runs at load must check.

use core::arch::{asm, global_asm};

global_asm!(".weak __errno_location, _r_debug, environ, bcmp, memcpy, memmove, memset, strlen");

/// Whether the program has a C library.
pub(crate) fn are_bound() -> bool {
    let address: usize;
    // SAFETY: it reads an entry that the loader has filled in. The compiler would assume that no function's address is null.
    unsafe {
        asm!("mov {}, [rip + __errno_location@GOTPCREL]", out(reg) address, options(nostack, readonly));
    }
    address != 0
}
