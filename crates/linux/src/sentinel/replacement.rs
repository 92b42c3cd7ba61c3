//! Starting an heir, for a daemon that has left a [bequest](crate::bequest).

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::Child;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Pid;

use super::dying::outlast;
use super::signals::hold_stop_signals;
use crate::bequest::{Bequest, Deposit, Word};
use crate::notifier::message_to_resend;

const LOOK_INTERVAL: Duration = Duration::from_millis(2);
/// An heir that cannot reach the store takes 4 s or more to fail, so these outlast an outage of several minutes.
const ATTEMPTS_MAX: u32 = 50;
/// The pause before an attempt grows by this much with each.
const PAUSE_STEP: Duration = Duration::from_millis(20);

/// Returns true once an heir has a sentinel of its own, and false if there is to be no heir.
pub(super) fn replace(daemon: Pid, deposit: &Deposit) -> bool {
    while let Ok(Some(bequest)) = deposit.read() {
        bequest.stand_behind_sockets();
        outlast(daemon);
        let attempts = deposit.get(Word::Attempts);
        // Even if the mount has gone, one heir gets the chance to store what had returned.
        let is_mounted = rustix::io::write(io::stdin(), &message_to_resend()).is_ok();
        if attempts >= if is_mounted { ATTEMPTS_MAX } else { 1 }
            || deposit.set(Word::Attempts, attempts + 1).is_err()
        {
            break;
        }
        sleep(PAUSE_STEP * attempts);
        let Ok(mut heir) = start(bequest, deposit, attempts == 0) else { continue };
        while !deposit.is_relieved() && matches!(heir.try_wait(), Ok(None)) {
            sleep(LOOK_INTERVAL);
        }
        if deposit.is_relieved() {
            return true;
        }
    }
    deposit.withdraw();
    false
}

fn start(mut bequest: Bequest, deposit: &Deposit, is_first: bool) -> io::Result<Child> {
    let new_program = bequest.take(Bequest::NEW_PROGRAM).ok().filter(|_| is_first);
    let program: File = new_program.map_or_else(|| bequest.take(Bequest::PROGRAM), Ok)?;
    let (mut command, log) =
        (bequest.command(program.as_fd()), bequest.take::<File>(Bequest::LOG)?);
    command.stdout(log.try_clone()?).stderr(log);
    deposit.pass_to(&mut command);
    // SAFETY: it makes one system call.
    unsafe { command.pre_exec(hold_stop_signals) }.spawn()
}
