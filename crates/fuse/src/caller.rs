//! What a caller may do to an inode, by the kernel's rules.

use rustix::thread::CapabilitySet;
use tarn_format::Attributes;
pub(crate) use tarn_linux::caller::Caller;

pub(crate) const READ: u16 = 4;
pub(crate) const WRITE: u16 = 2;
pub(crate) const SEARCH: u16 = 1;

pub(crate) trait Rights {
    /// Whether the caller surely has `access` to `inode`. Only a directory may be asked about `SEARCH`.
    fn may_access(self, inode: &Attributes, access: u16) -> bool;

    /// Whether the caller may do what only the owner of `inode` may.
    fn owns(self, inode: &Attributes) -> bool;

    /// Whether the caller has `capability` in a user namespace that includes the owner and group of
    /// `inode`.
    fn has_over(self, capability: CapabilitySet, inode: &Attributes) -> bool;
}

impl Rights for Caller {
    fn may_access(self, inode: &Attributes, access: u16) -> bool {
        let [owner, group, others] = [6, 3, 0].map(|shift| inode.mode >> shift & access == access);
        let mode_allows = match self.user == inode.uid {
            true => owner,
            false if group == others => others,
            false if self.is_in_group(inode.gid) => group,
            false => others && self.is_fully_seen(),
        };
        mode_allows
            || access & WRITE == 0 && self.has_over(CapabilitySet::DAC_READ_SEARCH, inode)
            || self.has_over(CapabilitySet::DAC_OVERRIDE, inode)
    }

    fn owns(self, inode: &Attributes) -> bool {
        self.user == inode.uid || self.has(CapabilitySet::FOWNER, &[("uid_map", inode.uid)])
    }

    fn has_over(self, capability: CapabilitySet, inode: &Attributes) -> bool {
        self.has(capability, &[("uid_map", inode.uid), ("gid_map", inode.gid)])
    }
}
