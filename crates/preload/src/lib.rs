//! A preloaded library that answers `stat`, and calls on absent names, from a mount's [table](tarn_table).
//! It also repeats the calls that a run's supervision lets a signal interrupt.
//!
//! In any doubt it makes the real call. It runs inside every program, perhaps in a signal handler, after `fork` or before
//! `main`. So it takes no lock, allocates only what `realpath` returns, keeps no descriptor, and does nothing until a path leads into the mount.
//! It asks for no version of any symbol, so that any glibc can load it.
//!
//! | module | its one idea |
//! | --- | --- |
//! | `calls` | The functions of the C library that it stands in for. |
//! | `walk` | Following a path through the table. |
//! | `attachment` | Getting the table that suits this process, and giving it up. |
//! | `window` | The addresses at which it is mapped. |
//! | `sandbox` | Whether the program could suffer for our system calls. |
//! | `mounts` | What is mounted inside the tree. |
//! | `environment` | Which mount it serves. |
//! | `imports` | What it takes from the C library, which a program may lack. |
//! | `next` | Finding the real functions. |
//! | `kernel` | System calls that leave `errno` alone. |

#![no_std]
#![cfg(all(target_arch = "x86_64", not(test)))]

mod attachment;
mod calls;
mod environment;
mod imports;
mod kernel;
mod mounts;
mod next;
mod sandbox;
mod walk;
mod window;

#[cfg(panic = "abort")]
#[panic_handler]
fn panic(_: &core::panic::PanicInfo<'_>) -> ! {
    // SAFETY: it only raises SIGILL.
    unsafe { core::arch::asm!("ud2", options(noreturn)) }
}
