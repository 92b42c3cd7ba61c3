//! Who may read a table. A library can enforce nothing, so programs share one only if they may all see the same.

use rustix::thread::CapabilitySet;
use tarn_format::{Attributes, Ino};
use tarn_fs::{Filesystem, Party};
use tarn_linux::mount_table::MountEntry;
use tarn_linux::threads::{Thread, field};

use crate::caller::{Caller, Origin};
use crate::covered::{Covered, covered};

/// All that decides what a program's `stat` is told.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Audience {
    /// It names no thread, since a thread is told of its own changes before others are.
    pub(super) party: Party,
    pub(super) user: u32,
    group: u32,
    other_groups: Vec<u32>,
    may_read_anything: bool,
    /// For users and for groups, unless it is in the daemon's user namespace.
    maps: Option<[IdMap; 2]>,
    /// The directory that it has shown that it can reach. It is told of nothing outside that.
    pub(super) root: Ino,
    pub(super) covered: Covered,
}

#[derive(Clone, PartialEq, Eq)]
struct IdMap {
    /// Triples: the first id inside the namespace, the first outside, and a count.
    numbers: Vec<u32>,
    /// What any other id is shown as.
    overflow: u32,
}

impl Audience {
    /// That of a `caller` who has made a request of `root`. `None` if it cannot be told, or may have no table.
    pub(super) async fn of(
        filesystem: &Filesystem,
        mount: &MountEntry,
        caller: Caller,
        root: Ino,
    ) -> Option<Self> {
        // The library knows a mount by its device, which a mount with any other id map shares.
        let Caller { thread, user, group, origin, mappable: None } = caller else { return None };
        let status = thread.read("status")?;
        let numbers = |name| numbers_in(field(&status, name)?);
        // The library can only check its effective ids.
        let are_plain =
            |name, id| numbers(name).is_some_and(|it| [it.get(1), it.get(3)] == [Some(&id); 2]);
        let is_fit = origin == Origin::Program
            && numbers("Tgid:")? != [std::process::id()]
            && are_plain("Uid:", user)
            && are_plain("Gid:", group)
            && thread.namespace("time") == Thread::current().namespace("time");
        if !is_fit {
            return None;
        }
        let maps = match thread.shares_user_namespace()? {
            true => None,
            false => Some([IdMap::of(thread, "uid")?, IdMap::of(thread, "gid")?]),
        };
        let overrides = CapabilitySet::DAC_READ_SEARCH | CapabilitySet::DAC_OVERRIDE;
        Some(Self {
            party: party(),
            user,
            group,
            other_groups: numbers("Groups:")?,
            // `access` ignores the capabilities of any other user.
            may_read_anything: user == 0
                && maps.is_none()
                && thread.capabilities()?.effective.intersects(overrides),
            maps,
            root,
            covered: covered(filesystem, mount, thread, root).await.ok()??,
        })
    }

    /// Whether the running request, which is `caller`'s, may still be from one of these.
    pub(super) fn has(&self, caller: Caller) -> bool {
        (self.user, self.group, self.party) == (caller.user, caller.group, party())
    }

    /// Whether it has `access` to a directory, which is to read or to search it.
    pub(super) fn may(&self, access: u16, ino: Ino, directory: &Attributes) -> bool {
        let shift = match directory.gid {
            _ if self.user == directory.uid => 6,
            group if self.group == group || self.other_groups.contains(&group) => 3,
            _ => 0,
        };
        (directory.mode >> shift & access != 0 || self.may_read_anything)
            && !self.covered.inodes.contains(&ino)
    }

    /// How it sees a user and a group.
    pub(super) fn view_of(&self, [user, group]: [u32; 2]) -> [u32; 2] {
        match &self.maps {
            Some([users, groups]) => [users.inside(user), groups.inside(group)],
            None => [user, group],
        }
    }
}

impl IdMap {
    fn of(thread: Thread, kind: &str) -> Option<Self> {
        let overflow = std::fs::read_to_string(format!("/proc/sys/kernel/overflow{kind}")).ok()?;
        // A map can be written once, and nobody is told.
        let numbers =
            numbers_in(&thread.read(&format!("{kind}_map"))?).filter(|it| !it.is_empty())?;
        Some(Self { numbers, overflow: overflow.trim().parse().ok()? })
    }

    fn inside(&self, id: u32) -> u32 {
        let inside = |[inside, outside, count]: &[u32; 3]| {
            id.checked_sub(*outside).filter(|offset| offset < count).map(|offset| inside + offset)
        };
        self.numbers.as_chunks().0.iter().find_map(inside).unwrap_or(self.overflow)
    }
}

fn party() -> Party {
    Some(Party::current()).filter(|party| party.is_member()).unwrap_or(Party::Outsider(None))
}

fn numbers_in(text: &str) -> Option<Vec<u32>> {
    text.split_whitespace().map(|number| number.parse().ok()).collect()
}
