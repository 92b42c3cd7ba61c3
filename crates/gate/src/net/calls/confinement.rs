//! Which members a security module may refuse what it allows the keeper. In any doubt, a member is one of them.
//!
//! The kernel shows nobody's Landlock rules. So a process that takes some on is marked first, by a hard limit which
//! its descendants inherit as they do the rules, and which it cannot raise again. It is that on message queues, which is
//! finite already, and where a byte or two are not missed.
//!
//! A guest's rules can be older than its place in the run, so every guest may have some for ports.

use std::fs;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rustix::io::Errno;
use rustix::process::{Gid, Pid, Resource, Rlimit, Uid, geteuid, getrlimit, prlimit};
use rustix::thread::{
    CapabilitySet, no_new_privs, set_no_new_privs, set_thread_res_gid, set_thread_res_uid,
};

use crate::net::call::{Call, Origin, field};
use crate::net::sockets::on_a_spare_thread;

const LANDLOCK_CREATE_RULESET_VERSION: u32 = 1;
const LANDLOCK_RULE_PATH_BENEATH: u32 = 1;
const LANDLOCK_ACCESS_FS_EXECUTE: u64 = 1;
const LANDLOCK_LAYERS_MAX: usize = 16;
const FIRST_VERSION_WITH_SOCKET_PATHS: i64 = 9;
const LANDLOCK_ACCESS_FS_RESOLVE_UNIX: u64 = 1 << 16;

/// What rules may govern. Each includes the one before, and its mark is this far below the keeper's own limit.
#[derive(Clone, Copy)]
pub(super) enum Rules {
    Ports = 1,
    SocketPaths = 2,
}

#[derive(Default)]
pub(in crate::net) struct Confinement {
    /// The widest [`Rules`] that any member has taken on. Until then a low limit is no mark.
    taken: AtomicU64,
    /// The same among members that could not be marked for good.
    unmarked: AtomicU64,
}

impl Confinement {
    /// Takes note of a `landlock_restrict_self` that is about to go ahead.
    pub(super) fn note(&self, call: &Call) {
        let rules = rules_of(call);
        self.taken.fetch_max(rules as u64, SeqCst);
        let is_marked = lower_limit(call, mark_of(rules)).is_ok() && !may_shed_mark(call);
        if !is_marked && call.ensure_waiting().is_ok() {
            self.unmarked.fetch_max(rules as u64, SeqCst);
        }
    }

    pub(super) fn may_have(&self, call: &Call, rules: Rules) -> bool {
        let is_marked = || limits(call).is_none_or(|[_, hard]| hard <= mark_of(rules));
        let may_have_brought = match (&call.origin, rules) {
            (Origin::First, _) => false,
            (Origin::Guest { .. }, Rules::Ports) => true,
            (Origin::Guest { may_have_path_rules, .. }, Rules::SocketPaths) => *may_have_path_rules,
        };
        may_have_brought
            || self.unmarked.load(SeqCst) >= rules as u64
            || self.taken.load(SeqCst) >= rules as u64 && is_marked()
            || has_own_label(call)
    }
}

/// Judges the `process` that has come to the door. Suspecting it of rules for paths costs it the sockets outside, so that is
/// only for one with `no_new_privs`. Any other that has rules [does not join](hides_landlock_rules).
pub(in crate::net) fn may_bring_path_rules(process: i32) -> bool {
    // SAFETY: with this flag the kernel reads no memory.
    let version = || unsafe {
        let (nothing, size) = (std::ptr::null::<u8>(), 0usize);
        libc::syscall(
            libc::SYS_landlock_create_ruleset,
            nothing,
            size,
            LANDLOCK_CREATE_RULESET_VERSION,
        )
    };
    let may_be_sandboxed = field(process, "status", "NoNewPrivs") != Some(0);
    may_be_sandboxed && version() >= FIRST_VERSION_WITH_SOCKET_PATHS
}

/// Whether this process has Landlock rules that no keeper would suspect, since root took them on without `no_new_privs`.
///
/// A thread can have only so many layers of rules. So one is given as many as it will take.
pub(crate) fn hides_landlock_rules() -> bool {
    let lacks_room = || {
        set_no_new_privs(true)?;
        let handled = LANDLOCK_ACCESS_FS_EXECUTE;
        // SAFETY: the kernel reads the eight bytes of `handled`, and returns a new descriptor.
        let ruleset = unsafe {
            let made = libc::syscall(libc::SYS_landlock_create_ruleset, &handled, 8usize, 0);
            OwnedFd::from_raw_fd(nix::Error::result(made)? as i32)
        };
        // SAFETY: it takes only numbers.
        let add =
            || unsafe { libc::syscall(libc::SYS_landlock_restrict_self, ruleset.as_raw_fd(), 0) };
        Ok((0..LANDLOCK_LAYERS_MAX).any(|_| nix::Error::result(add()) == Err(nix::Error::E2BIG)))
    };
    no_new_privs() == Ok(false) && on_a_spare_thread(lacks_room).unwrap_or(false)
}

/// Whether the caller could come to raise a hard limit, and so shed its mark. That takes a capability of the machine's own root.
fn may_shed_mark(call: &Call) -> bool {
    let is_bounded = field(call.thread(), "status", "NoNewPrivs") == Some(1);
    let set =
        field::<String>(call.thread(), "status", if is_bounded { "CapPrm" } else { "CapBnd" });
    let set = set.and_then(|it| u64::from_str_radix(&it, 16).ok()).unwrap_or(u64::MAX);
    let users = |process| fs::read_link(format!("/proc/{process}/ns/user")).ok();
    set & CapabilitySet::SYS_RESOURCE.bits() != 0
        && geteuid().is_root()
        && users(call.thread()) == users(std::process::id() as i32)
}

/// A ruleset rejects a right that it does not handle before it looks at the rule's file, which here is none.
fn rules_of(call: &Call) -> Rules {
    let tried = call.descriptor().map(|ruleset| {
        let (kind, rule) =
            (LANDLOCK_RULE_PATH_BENEATH, [LANDLOCK_ACCESS_FS_RESOLVE_UNIX, u64::MAX]);
        // SAFETY: the kernel reads the first twelve bytes of `rule`.
        let added = unsafe {
            libc::syscall(libc::SYS_landlock_add_rule, ruleset.as_raw_fd(), kind, &rule, 0)
        };
        nix::Error::result(added)
    });
    match tried.map_err(|error| Errno::from_io_error(&error)) {
        Ok(Err(nix::Error::EBADF)) => Rules::SocketPaths,
        Ok(_) | Err(Some(Errno::BADF)) => Rules::Ports,
        Err(_) => Rules::SocketPaths,
    }
}

fn mark_of(rules: Rules) -> u64 {
    getrlimit(Resource::Msgqueue).maximum.unwrap_or(u64::MAX).saturating_sub(rules as u64)
}

fn lower_limit(call: &Call, mark: u64) -> io::Result<()> {
    let [current, maximum] = limits(call).ok_or(Errno::SRCH)?.map(|it| Some(it.min(mark)));
    let (user, caller) = (call.user()?, Pid::from_raw(call.thread()).ok_or(Errno::SRCH)?);
    on_a_spare_thread(|| {
        // With the caller's real ids it takes no CAP_SYS_RESOURCE, which containers lack.
        _ = set_thread_res_gid(Gid::from_raw(user.gid), None, None)
            .and_then(|()| set_thread_res_uid(Uid::from_raw(user.uid), None, None));
        Ok(prlimit(Some(caller), Resource::Msgqueue, Rlimit { current, maximum }).map(drop)?)
    })
}

/// The soft one and the hard one.
fn limits(call: &Call) -> Option<[u64; 2]> {
    let all = fs::read_to_string(format!("/proc/{}/limits", call.thread())).ok()?;
    let line = all.lines().find_map(|line| line.strip_prefix("Max msgqueue size"))?;
    let mut numbers = line.split_whitespace().map(|word| word.parse().unwrap_or(u64::MAX));
    Some([numbers.next()?, numbers.next()?])
}

/// Whether AppArmor, SELinux or Smack holds it to another policy than the keeper.
pub(super) fn has_own_label(call: &Call) -> bool {
    let label = |thread| fs::read_to_string(format!("/proc/{thread}/attr/current")).ok();
    let Some(keepers) = label(std::process::id() as i32) else { return false };
    let is_free = |label: &str| ["(unconfined)", "(complain)"].iter().any(|it| label.contains(it));
    label(call.thread()).is_none_or(|its| its != keepers && !is_free(&its))
}
