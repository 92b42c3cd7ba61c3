//! The signals that ask a command to stop, for one that must first tidy up.

use std::mem::MaybeUninit;
use std::task::Poll;
use std::{future, ptr};

use tokio::signal::unix::signal;

/// Returns once one of them has come. From its first poll on, they no longer end the process.
pub(crate) async fn interruption() {
    let heeded = [libc::SIGINT, libc::SIGTERM, libc::SIGHUP].into_iter().filter(|it| !ignores(*it));
    let mut signals = Vec::from_iter(heeded.filter_map(|number| signal(number.into()).ok()));
    future::poll_fn(|context| match signals.iter_mut().any(|it| it.poll_recv(context).is_ready()) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
    .await
}

/// As under `nohup`, or after a script's `&`.
fn ignores(signal: libc::c_int) -> bool {
    let mut action = MaybeUninit::<libc::sigaction>::zeroed();
    // SAFETY: this changes no action, and zeros are a valid one.
    let action = unsafe {
        libc::sigaction(signal, ptr::null(), action.as_mut_ptr());
        action.assume_init()
    };
    action.sa_sigaction == libc::SIG_IGN
}
