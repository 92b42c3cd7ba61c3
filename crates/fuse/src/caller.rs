//! Who makes a request, and with what rights.
//!
//! A request names only a thread, a user and a group. Supplementary groups and capabilities come from
//! `/proc`, which costs more than the request itself, so they are looked up only when they decide. The
//! thread waits for our reply meanwhile, and so cannot change them.
//!
//! If `/proc` is another pid namespace's, a caller is not known to have any supplementary group, nor any
//! capability unless its user id is 0.
//!
//! A caller's ids are the machine's, and an inode's are the volume's. An id-mapped mount makes those differ, so only the
//! methods here compare them.

use rustix::thread::CapabilitySet;
use tarn_format::Attributes;
use tarn_fs::{CallerId, User};
use tarn_inotify::Replay;
use tarn_linux::dentry::NodeId;
use tarn_linux::id_maps::{self, IdMaps, Mappable};
use tarn_linux::own_calls::OwnCalls;
use tarn_linux::request::RawRequest;
use tarn_linux::threads::{Thread, field};

pub(crate) const READ: u16 = 4;
pub(crate) const WRITE: u16 = 2;
pub(crate) const SEARCH: u16 = 1;

/// An id that no inode has.
const NOBODY: u32 = u32::MAX;

/// Who has made a request. The dispatcher makes one for each.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub(crate) thread: Thread,
    pub(crate) user: u32,
    pub(crate) group: u32,
    pub(crate) origin: Origin,
    /// Set if it may have come through an id-mapped mount.
    pub(crate) mappable: Option<Mappable>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Program,
    /// A program outside the daemon's pid namespace, or the kernel itself.
    Unseen,
    /// One of the daemon's own calls, which is made on this node.
    Own(NodeId),
    /// The daemon's thread that raises inotify events.
    Replay,
}

impl Caller {
    pub(crate) fn of(
        request: &RawRequest<'_>,
        own_calls: &OwnCalls,
        replay: &Replay,
        mappable: Option<Mappable>,
    ) -> Self {
        let thread = request.thread();
        let (user, group) = match mappable {
            Some(_) => id_maps::user_and_group(thread).unwrap_or((NOBODY, NOBODY)),
            None => request.user_and_group(),
        };
        let origin = if thread.is_unseen() {
            Origin::Unseen
        } else if replay.is_made_by(thread) {
            Origin::Replay
        } else {
            own_calls.node_of(thread).map_or(Origin::Program, Origin::Own)
        };
        Self { thread, user, group, origin, mappable }
    }

    /// Whose shares of the mount's limits it uses.
    pub(crate) fn payer(self) -> User {
        User { id: self.user, container_owner: |CallerId(thread)| Thread(thread).namespace_owner() }
    }

    /// How it sees the volume's ids, unless that is as they are.
    fn maps(self) -> Option<IdMaps> {
        self.mappable?.maps_of(self.thread, self.user)
    }

    /// What the volume calls its user.
    pub(crate) fn user_in_volume(self) -> u32 {
        self.maps().map_or(self.user, |maps| maps.users.in_volume(self.user).unwrap_or(NOBODY))
    }

    /// Whether it is the volume's `user`.
    pub(crate) fn is_user(self, user: u32) -> bool {
        self.user_in_volume() == user
    }

    /// Whether it is one of the daemon's threads.
    pub(crate) fn is_own(self) -> bool {
        matches!(self.origin, Origin::Own(_) | Origin::Replay)
    }

    /// Whether `group` is its own, or is seen among its supplementary groups.
    pub(crate) fn is_in_group(self, group: u32) -> bool {
        let Some(group) = self.maps().map_or(Some(group), |it| it.groups.on_machine(group)) else {
            return false;
        };
        let is_listed = || {
            let (status, group) = (self.thread.read("status")?, group.to_string());
            Some(field(&status, "Groups:")?.split(' ').any(|listed| listed == group))
        };
        self.group == group || is_listed() == Some(true)
    }

    /// Whether `/proc` shows all the rights with which the request was made. The kernel lends other
    /// credentials to the workers of io_uring, and to the callers of a filesystem that is stacked on ours.
    pub(crate) fn is_fully_seen(self) -> bool {
        let Some(status) = self.thread.read("status") else { return false };
        let filesystem_id = |name| field(&status, name)?.split_whitespace().nth(3)?.parse().ok();
        filesystem_id("Uid:") == Some(self.user)
            && filesystem_id("Gid:") == Some(self.group)
            && self.thread.is_kernel_worker() == Some(false)
    }

    /// Whether the caller surely has `access` to `inode`. Only a directory may be asked about `SEARCH`.
    pub(crate) fn may_access(self, inode: &Attributes, access: u16) -> bool {
        let [owner, group, others] = [6, 3, 0].map(|shift| inode.mode >> shift & access == access);
        let mode_allows = match self.is_user(inode.uid) {
            true => owner,
            false if group == others => others,
            false if self.is_in_group(inode.gid) => group,
            false => others && self.is_fully_seen(),
        };
        mode_allows
            || access & WRITE == 0 && self.has_over(CapabilitySet::DAC_READ_SEARCH, inode)
            || self.has_over(CapabilitySet::DAC_OVERRIDE, inode)
    }

    /// Whether the caller may do what only the owner of `inode` may.
    pub(crate) fn owns(self, inode: &Attributes) -> bool {
        self.may_act_as(inode.uid)
    }

    /// The same, given what the volume calls that `owner`.
    pub(crate) fn may_act_as(self, owner: u32) -> bool {
        let owner = self.maps().map_or(Some(owner), |it| it.users.on_machine(owner));
        owner.is_some_and(|it| {
            self.user == it || self.has(CapabilitySet::FOWNER, &[("uid_map", it)])
        })
    }

    /// Whether the caller has `capability` in a user namespace that includes the owner and group of
    /// `inode`.
    pub(crate) fn has_over(self, capability: CapabilitySet, inode: &Attributes) -> bool {
        let ids = self.maps().map_or(Some((inode.uid, inode.gid)), |maps| {
            maps.users.on_machine(inode.uid).zip(maps.groups.on_machine(inode.gid))
        });
        ids.is_some_and(|it| self.has(capability, &[("uid_map", it.0), ("gid_map", it.1)]))
    }

    /// Whether the caller has `capability` in the daemon's own user namespace. An unseen caller, who may only
    /// read, is taken to have it if its user id is 0.
    pub(crate) fn has_everywhere(self, capability: CapabilitySet) -> bool {
        match self.thread.is_unseen() {
            true => self.user == 0,
            false => self.has(capability, &[]) && self.is_in_our_user_namespace(),
        }
    }

    /// Seeing a namespace takes the right to trace. Anybody may read its map, and only an administrator of ours could give
    /// another the same one. Without `/proc`, it is enough that the request is root's.
    fn is_in_our_user_namespace(self) -> bool {
        self.thread.shares_user_namespace().unwrap_or_else(|| match self.thread.read("uid_map") {
            Some(map) => Some(map) == Thread::current().read("uid_map"),
            None => !self.thread.is_visible() && self.user == 0,
        })
    }

    /// Whether the caller has `capability` in a user namespace whose named maps include these `ids`.
    fn has(self, capability: CapabilitySet, ids: &[(&str, u32)]) -> bool {
        let Some(held) = self.thread.capabilities() else { return false };
        if !self.thread.is_visible() {
            return self.user == 0 && held.effective.contains(capability);
        }
        held.effective.contains(capability)
            && (self.thread.shares_user_namespace() == Some(true)
                || ids.iter().all(|(map, id)| self.is_mapped(map, *id)))
    }

    /// Each line of a map has the first id inside the namespace, the first outside, and a count.
    fn is_mapped(self, map: &str, id: u32) -> bool {
        let covers = |line: &str| {
            let mut numbers = line.split_whitespace().skip(1).map(|it| it.parse::<u64>().ok());
            let (first, count) = (numbers.next()??, numbers.next()??);
            Some((first..first + count).contains(&id.into()))
        };
        self.thread.read(map).is_some_and(|map| map.lines().any(|line| covers(line) == Some(true)))
    }
}
