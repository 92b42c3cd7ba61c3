//! Which system calls are reported to the keeper, and which are refused outright.

use std::mem::offset_of;

use libc::{
    SECCOMP_RET_ALLOW, SECCOMP_RET_ERRNO, SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_USER_NOTIF,
    seccomp_data,
};

use super::filter::{Program, load_word, verdict, when, when_at_least};

#[cfg(target_arch = "x86_64")]
const ARCHITECTURE: u32 = 0xc000_003e;
#[cfg(target_arch = "aarch64")]
const ARCHITECTURE: u32 = 0xc000_00b7;
const FIRST_X32_CALL: u32 = 0x4000_0000;

/// A 32-bit program numbers its calls differently, and lays their arguments out differently.
#[cfg(target_arch = "x86_64")]
mod narrow {
    pub(super) const ARCHITECTURE: u32 = 0x4000_0003;
    /// `socketcall`, `socket`, `bind`, `connect`, `listen`, `accept4`, `sendto`, `sendmsg` and `sendmmsg`.
    pub(super) const SOCKET_CALLS: &[i64] = &[102, 359, 361, 362, 363, 364, 369, 370, 345];
    /// `ipc`, and the calls that are like those of [`super::IPC_CALLS`].
    pub(super) const IPC_CALLS: &[i64] =
        &[117, 277, 278, 279, 280, 393, 394, 399, 400, 401, 402, 418, 419, 420];
    pub(super) const TGKILL: i64 = 270;
    pub(super) const RT_TGSIGQUEUEINFO: i64 = 335;
}
#[cfg(target_arch = "aarch64")]
mod narrow {
    pub(super) const ARCHITECTURE: u32 = 0x4000_0028;
    /// `socket`, `bind`, `connect`, `listen`, `accept`, `accept4`, `sendto`, `sendmsg` and `sendmmsg`.
    pub(super) const SOCKET_CALLS: &[i64] = &[281, 282, 283, 284, 285, 366, 290, 296, 374];
    /// The calls that are like those of [`super::IPC_CALLS`].
    pub(super) const IPC_CALLS: &[i64] =
        &[274, 275, 276, 277, 298, 299, 300, 301, 302, 303, 304, 312, 418, 419, 420];
    pub(super) const TGKILL: i64 = 268;
    pub(super) const RT_TGSIGQUEUEINFO: i64 = 363;
}

/// Each call that sends a signal: its number, that in a 32-bit program, and which argument is the signal.
const SIGNALS: [(i64, i64, i32); 6] = [
    (libc::SYS_kill, 37, 1),
    (libc::SYS_tkill, 238, 1),
    (libc::SYS_tgkill, narrow::TGKILL, 2),
    (libc::SYS_rt_sigqueueinfo, 178, 1),
    (libc::SYS_rt_tgsigqueueinfo, narrow::RT_TGSIGQUEUEINFO, 2),
    (libc::SYS_pidfd_send_signal, 424, 1),
];

/// The calls that can change a semaphore or a message queue, which are the machine's.
pub(super) const IPC_CALLS: [i64; 12] = [
    libc::SYS_semget,
    libc::SYS_semop,
    libc::SYS_semtimedop,
    libc::SYS_semctl,
    libc::SYS_msgget,
    libc::SYS_msgsnd,
    libc::SYS_msgrcv,
    libc::SYS_msgctl,
    libc::SYS_mq_open,
    libc::SYS_mq_unlink,
    libc::SYS_mq_timedsend,
    libc::SYS_mq_timedreceive,
];

/// The number that a reported call has in a 64-bit program. One of [`IPC_CALLS`] stands for them all.
pub(super) fn native_number(call: &seccomp_data) -> i64 {
    // Recent calls have one number everywhere.
    if call.arch == ARCHITECTURE || i64::from(call.nr) == libc::SYS_landlock_restrict_self {
        return call.nr.into();
    }
    let signal = SIGNALS.iter().find(|(_, narrow, _)| *narrow == i64::from(call.nr));
    signal.map_or(libc::SYS_semop, |(native, ..)| *native)
}

/// For a member that is not `in_namespace`, the keeper also makes the sockets.
pub(super) fn program(in_namespace: bool) -> Program {
    let (allow, report) = (|| verdict(SECCOMP_RET_ALLOW), || verdict(SECCOMP_RET_USER_NOTIF));
    let refuse = |error: i32| verdict(SECCOMP_RET_ERRNO | error as u32);
    let on = |call: i64, block: &[Program]| when(call as u32, block);
    let half = |index: i32| load_word(offset_of!(seccomp_data, args) as i32 + 4 * index);
    let argument = |index: i32| half(2 * index);
    // Signal 0 only asks whether a process exists.
    let signal = |call, index| on(call, &[argument(index), when(0, &[allow()]), report()]);
    // With 32 and 33 the C library cancels a thread of its own process, or has each change its ids. It takes any
    // failure, even EINTR, for a thread that has ended.
    let among_threads = |tgkill| {
        on(tgkill, &[argument(2), [0, 32, 33].map(|it| when(it, &[allow()])).concat(), report()])
    };

    let make = || if in_namespace { allow() } else { report() };
    // Programs that ask for multipath TCP, as Go's servers do, fall back on TCP.
    let internet = [argument(2), when_at_least(256, &[refuse(libc::EPROTONOSUPPORT)]), make()];
    let confined = [libc::AF_UNIX, libc::AF_NETLINK, libc::AF_PACKET, libc::AF_ALG];
    let families = [
        argument(0),
        [libc::AF_INET, libc::AF_INET6].map(|family| when(family as u32, &internet)).concat(),
        confined.map(|family| when(family as u32, &[make()])).concat(),
        // AF_VSOCK, for one, ignores namespaces.
        refuse(libc::EAFNOSUPPORT),
    ];
    let reported = [
        libc::SYS_connect,
        libc::SYS_bind,
        libc::SYS_listen,
        libc::SYS_accept,
        libc::SYS_accept4,
        libc::SYS_sendmsg,
        libc::SYS_sendmmsg,
        libc::SYS_landlock_restrict_self,
    ];
    let native = [
        load_word(offset_of!(seccomp_data, nr) as i32),
        when_at_least(FIRST_X32_CALL, &[refuse(libc::ENOSYS)]),
        reported.map(|call| on(call, &[report()])).concat(),
        // Without an address, this is `send`.
        on(libc::SYS_sendto, &[half(8), when(0, &[half(9), when(0, &[allow()])]), report()]),
        on(libc::SYS_socket, &families),
        on(libc::SYS_socketpair, &[make()]),
        // A ring connects and sends without system calls.
        on(libc::SYS_io_uring_setup, &[refuse(libc::ENOSYS)]),
        IPC_CALLS.map(|call| on(call, &[report()])).concat(),
        among_threads(libc::SYS_tgkill),
        SIGNALS.map(|(call, _, index)| signal(call, index)).concat(),
        allow(),
    ];
    let narrow = [
        load_word(offset_of!(seccomp_data, nr) as i32),
        narrow::SOCKET_CALLS.iter().flat_map(|call| on(*call, &[refuse(libc::EACCES)])).collect(),
        on(libc::SYS_io_uring_setup, &[refuse(libc::ENOSYS)]),
        narrow::IPC_CALLS.iter().flat_map(|call| on(*call, &[report()])).collect(),
        on(libc::SYS_landlock_restrict_self, &[report()]),
        among_threads(narrow::TGKILL),
        SIGNALS.map(|(_, call, index)| signal(call, index)).concat(),
        allow(),
    ];
    [
        load_word(offset_of!(seccomp_data, arch) as i32),
        when(ARCHITECTURE, &native),
        when(narrow::ARCHITECTURE, &narrow),
        verdict(SECCOMP_RET_KILL_PROCESS),
    ]
    .concat()
}
