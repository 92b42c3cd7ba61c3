//! What is mounted inside the tree, of which the daemon knows nothing.
//!
//! Another process can mount there at any moment, and nobody is told in time. So each call asks the kernel.

use crate::kernel::{number, system_call};

/// With more mounts than this inside the tree, every call is a real one.
const MOUNTS_MAX: usize = 16;

/// A digest of the last name of each mount point. A path that has no such name crosses none of them.
pub(crate) struct MountPoints {
    digests: [u64; MOUNTS_MAX + 1],
    count: usize,
}

/// `struct mnt_id_req`.
#[repr(C)]
struct Question {
    size: u64,
    mount: u64,
    parameter: u64,
}

/// `struct statmount`.
#[repr(C)]
struct Description {
    size: u64,
    mask: u64,
    before: [u32; 10],
    short_id: u32,
    between: [u32; 12],
    point: u32,
    after: [u64; 50],
    strings: [u8; 512],
}

impl MountPoints {
    pub(crate) fn within(mount: u64) -> Option<Self> {
        let (question, mut found) = (Question::new(mount, 0), [0; MOUNTS_MAX + 1]);
        // SAFETY: it reads the question, and keeps within the array.
        let count = unsafe {
            system_call!(number::LISTMOUNT, &raw const question, &raw mut found, found.len())
        } as usize;
        for mount in found[..MOUNTS_MAX].get_mut(..count)? {
            *mount = digest_of_point(*mount)?;
        }
        Some(Self { digests: found, count })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub(crate) fn may_include(&self, name: &[u8]) -> bool {
        self.digests.iter().take(self.count).any(|it| *it == digest(name))
    }
}

impl Question {
    fn new(mount: u64, parameter: u64) -> Self {
        Self { size: size_of::<Self>() as u64, mount, parameter }
    }
}

fn digest_of_point(mount: u64) -> Option<u64> {
    const STATMOUNT_MNT_POINT: u64 = 0x10;
    describe(mount, STATMOUNT_MNT_POINT, |found| {
        let path = found.strings.get(found.point as usize..)?.split(|byte| *byte == 0).next()?;
        path.rsplit(|byte| *byte == b'/').next().filter(|name| !name.is_empty()).map(digest)
    })
}

/// The id that `statx` gives for a mount, unless it is asked for the unique one.
pub(crate) fn short_id(mount: u64) -> Option<u64> {
    const STATMOUNT_MNT_BASIC: u64 = 0x2;
    describe(mount, STATMOUNT_MNT_BASIC, |found| Some(found.short_id.into()))
}

/// Not inlined, since a signal handler's stack may be small.
#[inline(never)]
fn describe(mount: u64, wanted: u64, read: fn(&Description) -> Option<u64>) -> Option<u64> {
    let question = Question::new(mount, wanted);
    // SAFETY: it consists of integers.
    let mut found: Description = unsafe { core::mem::zeroed() };
    // SAFETY: it reads the question, and keeps within the description.
    let result = unsafe {
        system_call!(
            number::STATMOUNT,
            &raw const question,
            &raw mut found,
            size_of::<Description>()
        )
    };
    (result == 0 && found.mask & wanted != 0).then(|| read(&found))?
}

fn digest(name: &[u8]) -> u64 {
    name.iter().fold(0, |hash, byte| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3))
}
