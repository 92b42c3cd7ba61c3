//! Who makes a request, and with what rights.
//!
//! A request names only a thread, a user and a group. Supplementary groups and capabilities come from
//! `/proc`, which costs more than the request itself, so they are looked up only when they decide. The
//! thread waits for our reply meanwhile, and so cannot change them.
//!
//! If `/proc` is another pid namespace's, a caller is not known to have any supplementary group, nor any
//! capability unless its user id is 0.

use rustix::thread::CapabilitySet;

use crate::threads::{Thread, field};

/// The identity that comes with a request.
#[derive(Clone, Copy)]
pub struct Caller {
    /// The thread that waits for the reply.
    pub thread: Thread,
    /// Its filesystem user id.
    pub user: u32,
    /// Its filesystem group id.
    pub group: u32,
}

impl Caller {
    /// Whether `group` is its own, or is seen among its supplementary groups.
    pub fn is_in_group(self, group: u32) -> bool {
        let is_listed = || {
            let (status, group) = (self.thread.read("status")?, group.to_string());
            Some(field(&status, "Groups:")?.split(' ').any(|listed| listed == group))
        };
        self.group == group || is_listed() == Some(true)
    }

    /// Whether `/proc` shows all the rights with which the request was made. The kernel lends other
    /// credentials to the workers of io_uring, and to the callers of a filesystem that is stacked on ours.
    pub fn is_fully_seen(self) -> bool {
        let Some(status) = self.thread.read("status") else { return false };
        let filesystem_id = |name| field(&status, name)?.split_whitespace().nth(3)?.parse().ok();
        filesystem_id("Uid:") == Some(self.user)
            && filesystem_id("Gid:") == Some(self.group)
            && self.thread.is_kernel_worker() == Some(false)
    }

    /// Whether the caller has `capability` in the daemon's own user namespace. An unseen caller, who may only
    /// read, is taken to have it if its user id is 0.
    pub fn has_everywhere(self, capability: CapabilitySet) -> bool {
        match self.thread.is_unseen() {
            true => self.user == 0,
            false => {
                self.has(capability, &[]) && self.thread.shares_user_namespace() != Some(false)
            }
        }
    }

    /// Whether the caller has `capability` in a user namespace whose named maps include these `ids`.
    pub fn has(self, capability: CapabilitySet, ids: &[(&str, u32)]) -> bool {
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
