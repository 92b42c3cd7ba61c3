//! The identities under which the calls are made.

use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use rustix::process::{Gid, Uid};
use rustix::thread::{
    self, CapabilitySet as Capabilities, CapabilitySets, LinkNameSpaceType, UnshareFlags,
};

/// The user who owns the files, unless a case says otherwise.
pub(super) const OWNER: u32 = 1001;
/// Owns a few things, and makes no calls.
pub(super) const THIRD_PARTY: u32 = 1002;
pub(super) const STRANGER: u32 = 1003;
/// The files' group. It sorts last in a long list of supplementary groups.
pub(super) const GROUP: u32 = 5000;
pub(super) const OTHER_GROUP: u32 = 4000;

/// A real and an effective id.
type Ids = (u32, u32);

#[derive(Clone)]
pub(super) struct Caller {
    pub(super) name: String,
    user: Ids,
    group: Ids,
    groups: Vec<u32>,
    /// Replaces the effective capabilities that its ids would give it.
    capabilities: Option<Capabilities>,
    /// Given to `setfsuid` and `setfsgid`, as by a file server.
    filesystem_id: Option<u32>,
    /// The user and group maps of its user namespace.
    maps: Option<[String; 2]>,
}

pub(super) fn all() -> Vec<Caller> {
    [outside_namespaces(), namespace_roots()].concat()
}

pub(super) fn outside_namespaces() -> Vec<Caller> {
    [ordinary(), two_faced(), weakened_roots(), empowered()].concat()
}

/// Users who differ only in their ids and groups.
pub(super) fn ordinary() -> Vec<Caller> {
    let many_groups = (2000..3000).chain([GROUP]).collect();
    vec![
        Caller::new("root", 0),
        Caller::new("the owner", OWNER),
        Caller { groups: vec![OTHER_GROUP, GROUP], ..Caller::new("the owner, a member", OWNER) },
        Caller { group: (GROUP, GROUP), ..Caller::new("a primary member", STRANGER) },
        Caller { groups: many_groups, ..Caller::new("a supplementary member", STRANGER) },
        Caller { groups: vec![OTHER_GROUP], ..Caller::new("a stranger", STRANGER) },
    ]
}

/// Users whose real, effective and filesystem ids differ.
pub(super) fn two_faced() -> Vec<Caller> {
    let stranger = |name| Caller::new(name, STRANGER);
    vec![
        Caller { user: (OWNER, STRANGER), ..stranger("the real owner") },
        Caller { user: (STRANGER, OWNER), ..stranger("the effective owner") },
        Caller { user: (0, STRANGER), ..stranger("real root") },
        Caller { user: (STRANGER, 0), ..stranger("effective root") },
        Caller { group: (GROUP, STRANGER), ..stranger("a real member") },
        Caller { filesystem_id: Some(STRANGER), ..Caller::new("root after setfsuid", 0) },
    ]
}

/// Root with less than all capabilities.
pub(super) fn weakened_roots() -> Vec<Caller> {
    let without = |lost: Capabilities| Caller {
        capabilities: Some(!lost),
        ..Caller::new(&format!("root without {lost:?}"), 0)
    };
    vec![
        without(Capabilities::DAC_OVERRIDE),
        without(Capabilities::DAC_OVERRIDE | Capabilities::DAC_READ_SEARCH),
        without(Capabilities::FOWNER),
        without(Capabilities::CHOWN | Capabilities::FSETID),
        Caller { capabilities: Some(Capabilities::empty()), ..Caller::new("powerless root", 0) },
    ]
}

/// Other users with a capability or two.
pub(super) fn empowered() -> Vec<Caller> {
    let with = |user, held: Capabilities| Caller {
        capabilities: Some(held),
        ..Caller::new(&format!("user {user} with {held:?}"), user)
    };
    vec![
        with(STRANGER, Capabilities::DAC_OVERRIDE),
        with(STRANGER, Capabilities::DAC_READ_SEARCH),
        with(STRANGER, Capabilities::FOWNER),
        with(STRANGER, Capabilities::CHOWN),
        with(OWNER, Capabilities::FSETID),
        with(STRANGER, Capabilities::MKNOD | Capabilities::SYS_ADMIN | Capabilities::SETFCAP),
    ]
}

/// Roots of user namespaces, whose capabilities count only for files whose ids are mapped there.
pub(super) fn namespace_roots() -> Vec<Caller> {
    let root = |name: &str, outside: u32, users: &[u32], groups: &[u32]| {
        let map = |ids: &[u32]| {
            let unchanged: String = ids.iter().map(|id| format!("{id} {id} 1\n")).collect();
            format!("0 {outside} 1\n{unchanged}")
        };
        let maps = Some([map(users), map(groups)]);
        Caller { maps, ..Caller::new(&format!("root of a namespace that maps {name}"), 0) }
    };
    vec![
        root("only a stranger", STRANGER, &[], &[]),
        root("only the machine's root", 0, &[], &[]),
        root("the owner", STRANGER, &[OWNER], &[]),
        root("the group", STRANGER, &[], &[GROUP]),
        root("both", STRANGER, &[OWNER, THIRD_PARTY], &[GROUP, OTHER_GROUP]),
    ]
}

impl Caller {
    fn new(name: &str, id: u32) -> Self {
        Self {
            name: name.to_owned(),
            user: (id, id),
            group: (id, id),
            groups: Vec::new(),
            capabilities: None,
            filesystem_id: None,
            maps: None,
        }
    }

    /// Gives this thread the identity. It keeps root as its saved id, and so can assume another,
    /// unless it enters a user namespace. For that it must be its process's only thread.
    pub(super) fn assume(&self) {
        thread::set_thread_res_uid(Uid::ROOT, Uid::ROOT, Uid::ROOT).unwrap();
        set_effective(Capabilities::all());
        if let Some(maps) = &self.maps {
            enter_user_namespace(maps);
        }
        let groups: Vec<_> = self.groups.iter().copied().map(Gid::from_raw).collect();
        thread::set_thread_groups(&groups).unwrap();
        let [real, effective] = [self.group.0, self.group.1].map(Gid::from_raw);
        thread::set_thread_res_gid(real, effective, Gid::ROOT).unwrap();
        let [real, effective] = [self.user.0, self.user.1].map(Uid::from_raw);
        thread::set_thread_res_uid(real, effective, Uid::ROOT).unwrap();
        if let Some(id) = self.filesystem_id {
            // SAFETY: both take only a number.
            unsafe { (libc::setfsgid(id), libc::setfsuid(id)) };
        }
        if let Some(capabilities) = self.capabilities {
            set_effective(capabilities);
        }
    }
}

fn set_effective(wanted: Capabilities) {
    let held = thread::capabilities(None).unwrap();
    let effective = wanted & held.permitted;
    thread::set_capabilities(None, CapabilitySets { effective, ..held }).unwrap();
}

/// Only a process outside a namespace may map several ids into it, so a child makes it.
fn enter_user_namespace([users, groups]: &[String; 2]) {
    let mut command = Command::new("cat");
    // SAFETY: it makes one system call, which leaves the file table alone.
    unsafe { command.pre_exec(|| Ok(thread::unshare_unsafe(UnshareFlags::NEWUSER)?)) };
    let mut founder = command.stdin(Stdio::piped()).spawn().unwrap();
    let path = |name| format!("/proc/{}/{name}", founder.id());
    fs::write(path("uid_map"), users).unwrap();
    fs::write(path("gid_map"), groups).unwrap();
    let namespace = File::open(path("ns/user")).unwrap();
    founder.wait().unwrap();
    thread::move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::User)).unwrap();
}
