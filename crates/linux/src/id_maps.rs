//! Who a caller is, on a connection that allows id-mapped mounts. See `journal/id-mapped-mounts.md`.
//!
//! There, a request names neither its caller's ids nor the mount that it came through. One that makes an inode names the new
//! owner. The rest is asked of the kernel.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use linux_raw_sys::general::{
    __NR_listmount, __NR_statmount, LSMT_ROOT, MOUNT_ATTR_IDMAP, STATMOUNT_MNT_BASIC,
    STATMOUNT_MNT_GIDMAP, STATMOUNT_MNT_UIDMAP, STATMOUNT_SB_BASIC, mnt_id_req, statmount,
};
use rustix::process::{Pid, PidfdFlags, geteuid, pidfd_open};
use zerocopy::IntoBytes;

use crate::descriptors::look;
use crate::mount_table::MountEntry;
use crate::threads::Thread;

const FUSE_ALLOW_IDMAP: u64 = 1 << 40;
/// That of Linux 6.15, whose `statmount` is the first to show a mount's maps.
const PROTOCOL_MINOR_MIN: u32 = 43;
/// For a description with two maps of the most extents that there can be, which is 340.
const DESCRIPTION_WORDS: usize = 3 << 10;
/// Any user can have very many mounts, and each costs a system call.
const MOUNTS_MAX: usize = 16 << 10;

/// The feature to ask of a kernel that speaks this minor version of FUSE.
pub(crate) fn feature(protocol_minor: u32) -> io::Result<u64> {
    match protocol_minor >= PROTOCOL_MINOR_MIN && geteuid().is_root() {
        true => Ok(FUSE_ALLOW_IDMAP),
        false => Err(io::Error::other("id-mapped mounts need root, and Linux 6.15")),
    }
}

/// The filesystem ids of `thread`. Unlike `/proc`, this takes no hold on its memory, whose release could wait for us.
pub fn user_and_group(thread: Thread) -> Option<(u32, u32)> {
    let flags = PidfdFlags::from_bits_retain(libc::PIDFD_THREAD);
    let pid = Pid::from_raw(thread.0 as i32)?;
    look(|| {
        let handle = pidfd_open(pid, flags)?;
        // SAFETY: it consists of integers.
        let mut info: libc::pidfd_info = unsafe { std::mem::zeroed() };
        // SAFETY: the number says how large `info` is, and the kernel keeps within that.
        let result =
            unsafe { libc::ioctl(handle.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info) };
        Ok((result == 0).then_some((info.fsuid, info.fsgid)))
    })?
}

/// A connection that allows id-mapped mounts, by its device number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mappable(u32, u32);

/// How a mount shows the volume's users, or its groups.
#[derive(Default)]
pub struct IdMap(
    /// Each has the first id in the volume, the first on the machine, and a count. The default shows nobody.
    Vec<[u32; 3]>,
);

/// Both maps of one mount.
#[derive(Default)]
#[expect(missing_docs, reason = "the names say it")]
pub struct IdMaps {
    pub users: IdMap,
    pub groups: IdMap,
}

impl Mappable {
    /// That of `mount`.
    pub fn of(mount: &MountEntry) -> Self {
        let numbers = mount.device.split_once(':');
        let parsed = numbers.and_then(|it| Some(Self(it.0.parse().ok()?, it.1.parse().ok()?)));
        parsed.expect("the kernel wrote it")
    }

    /// The maps through which `thread`, whose filesystem id is `user`, sees the volume: those of the id-mapped mounts in its
    /// namespace that have a place for that user. If there is no such mount it sees the ids as they are, and this gives `None`.
    ///
    /// If they disagree or cannot be read, the maps show nobody, so that the thread has no owner's rights.
    pub fn maps_of(self, thread: Thread, user: u32) -> Option<IdMaps> {
        let Some(mut found) = self.all_maps_of(thread) else { return Some(IdMaps::default()) };
        found.retain(|maps| maps.users.in_volume(user).is_some());
        found.dedup_by(|one, other| one.users.0 == other.users.0 && one.groups.0 == other.groups.0);
        if found.len() > 1 { Some(IdMaps::default()) } else { found.pop() }
    }

    fn all_maps_of(self, thread: Thread) -> Option<Vec<IdMaps>> {
        let path = thread.is_visible().then(|| format!("/proc/{}/ns/mnt", thread.0))?;
        let namespace = look(|| {
            let (file, mut namespace) = (File::open(&path)?, 0u64);
            // SAFETY: it writes one such number.
            let result =
                unsafe { libc::ioctl(file.as_raw_fd(), libc::NS_GET_MNTNS_ID, &raw mut namespace) };
            Ok((result == 0).then_some(namespace))
        })??;
        let mut mounts = vec![0; MOUNTS_MAX];
        let count = ask(__NR_listmount, namespace, LSMT_ROOT as u64, 0, &mut mounts).ok()?;
        let (mut words, mut found) = (vec![0; DESCRIPTION_WORDS], Vec::new());
        let wanted =
            STATMOUNT_SB_BASIC | STATMOUNT_MNT_BASIC | STATMOUNT_MNT_UIDMAP | STATMOUNT_MNT_GIDMAP;
        for mount in mounts[..MOUNTS_MAX - 1].get(..count)? {
            match ask(__NR_statmount, namespace, *mount, wanted, &mut words) {
                // It has been unmounted since.
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                outcome => outcome.ok()?,
            };
            // SAFETY: the words are enough for it and aligned for it, and it consists of integers.
            let it = unsafe { &*words.as_ptr().cast::<statmount>() };
            let strings = &words.as_bytes()[size_of::<statmount>()..];
            let is_mapped = it.mnt_attr & u64::from(MOUNT_ATTR_IDMAP) != 0;
            if is_mapped && Self(it.sb_dev_major, it.sb_dev_minor) == self {
                found.push(IdMaps {
                    users: IdMap::parse(strings, it.mnt_uidmap, it.mnt_uidmap_num)?,
                    groups: IdMap::parse(strings, it.mnt_gidmap, it.mnt_gidmap_num)?,
                });
            }
        }
        Some(found)
    }
}

/// Makes the `call`, which is `listmount` or `statmount`. The first counts its room in words, and the second in bytes.
fn ask(call: u32, namespace: u64, mount: u64, what: u32, answer: &mut [u64]) -> io::Result<usize> {
    let (size, param) = (size_of::<mnt_id_req>() as u32, what.into());
    let question = mnt_id_req { size, spare: 0, mnt_id: mount, param, mnt_ns_id: namespace };
    let room = if call == __NR_listmount { answer.len() } else { size_of_val(answer) };
    // SAFETY: it reads the question, and keeps within the answer.
    let result = unsafe { libc::syscall(call.into(), &question, answer.as_mut_ptr(), room, 0) };
    result.try_into().map_err(|_| io::Error::last_os_error())
}

impl IdMap {
    /// What the machine calls the volume's `id`.
    pub fn on_machine(&self, id: u32) -> Option<u32> {
        self.0.iter().find_map(|&[volume, machine, count]| shift(id, volume, machine, count))
    }

    /// What the volume calls the machine's `id`.
    pub fn in_volume(&self, id: u32) -> Option<u32> {
        self.0.iter().find_map(|&[volume, machine, count]| shift(id, machine, volume, count))
    }

    fn parse(strings: &[u8], start: u32, extents: u32) -> Option<Self> {
        let extent = |text| {
            let mut numbers = str::from_utf8(text).ok()?.split(' ').map(|it| it.parse().ok());
            Some([numbers.next()??, numbers.next()??, numbers.next()??])
        };
        let texts = strings.get(start as usize..)?.split(|byte| *byte == 0);
        texts.take(extents as usize).map(extent).collect::<Option<_>>().map(Self)
    }
}

fn shift(id: u32, from: u32, to: u32, count: u32) -> Option<u32> {
    id.checked_sub(from).filter(|offset| *offset < count).map(|offset| to + offset)
}
