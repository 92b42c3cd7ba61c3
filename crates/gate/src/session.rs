//! Starting the keeper of a run that has no terminal.
//!
//! No outsider may share a member's session, by which a pid namespace's own children are told from its adopted ones. And the
//! keeper must leave that session once it has started the command, or a SIGTSTP would stop that with nobody to continue it.
//! A leader cannot leave, so the session is begun by a process that ends at once.

use std::io::{self, Read, Write};
use std::thread::sleep;
use std::time::Duration;

use nix::sys::wait::waitpid;
use nix::unistd::{ForkResult, Pid, fork, getpid, getppid, setsid};

const ADOPTION_STEP: Duration = Duration::from_micros(50);

/// Like `fork`, but the child is in a new session that it does not lead.
///
/// # Safety
///
/// This process must have one thread, and be a subreaper.
pub(crate) unsafe fn fork_apart() -> io::Result<ForkResult> {
    let (mut reader, mut writer) = io::pipe()?;
    // SAFETY: there is one thread.
    if let ForkResult::Parent { child: founder } = unsafe { fork() }? {
        drop(writer);
        let mut id = [0; 4];
        let told = reader.read_exact(&mut id);
        _ = waitpid(founder, None);
        return told.map(|()| ForkResult::Parent { child: Pid::from_raw(i32::from_ne_bytes(id)) });
    }
    let founder = getpid();
    // SAFETY: the same.
    match setsid().and_then(|_| unsafe { fork() }) {
        Ok(ForkResult::Child) => {
            while getppid() == founder {
                sleep(ADOPTION_STEP);
            }
            return Ok(ForkResult::Child);
        }
        Ok(ForkResult::Parent { child }) => _ = writer.write_all(&child.as_raw().to_ne_bytes()),
        Err(_) => {}
    }
    // SAFETY: it only ends this process.
    unsafe { libc::_exit(0) }
}
