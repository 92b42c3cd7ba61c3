//! System calls, made directly. So they leave `errno` alone, cannot be cancelled, and pass by any library that fakes the time or the user.

pub(crate) mod sockets;

use core::ffi::{CStr, c_int};
use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicU64};

use tarn_table::Table;

pub(crate) const AT_FDCWD: c_int = -100;
pub(crate) const AT_SYMLINK_NOFOLLOW: c_int = 0x100;
pub(crate) const AT_NO_AUTOMOUNT: c_int = 0x800;
pub(crate) const AT_EMPTY_PATH: c_int = 0x1000;
const PAGE_BYTES: usize = 4096;
const O_CLOEXEC: usize = 0o2000000;
const PROT_READ: usize = 1;
const MAP_FIXED: usize = 0x10;
const PRIVATE_ANONYMOUS: usize = 0x22;

pub(crate) mod number {
    pub(super) const READ: usize = 0;
    pub(super) const CLOSE: usize = 3;
    pub(crate) const FSTAT: usize = 5;
    pub(super) const MMAP: usize = 9;
    pub(super) const MUNMAP: usize = 11;
    pub(super) const MADVISE: usize = 28;
    pub(super) const GETCWD: usize = 79;
    pub(super) const GETGROUPS: usize = 115;
    pub(super) const GETRESUID: usize = 118;
    pub(super) const GETRESGID: usize = 120;
    pub(crate) const SETFSUID: usize = 122;
    pub(crate) const SETFSGID: usize = 123;
    pub(super) const CAPGET: usize = 125;
    /// `setuid`, `setgid`, `setreuid`, `setregid`, `setgroups`, `setresuid`, `setresgid` and `capset`.
    pub(crate) const SETTING_CREDENTIALS: [usize; 8] = [105, 106, 113, 114, 116, 117, 119, 126];
    pub(crate) const MLOCKALL: usize = 151;
    pub(crate) const PIVOT_ROOT: usize = 155;
    pub(crate) const PRCTL: usize = 157;
    pub(crate) const CHROOT: usize = 161;
    pub(super) const GETXATTR: usize = 191;
    pub(super) const CLOCK_GETTIME: usize = 228;
    pub(super) const OPENAT: usize = 257;
    pub(crate) const NEWFSTATAT: usize = 262;
    pub(crate) const UNSHARE: usize = 272;
    pub(crate) const SETNS: usize = 308;
    pub(crate) const SECCOMP: usize = 317;
    pub(crate) const STATX: usize = 332;
    pub(super) const OPENAT2: usize = 437;
    pub(crate) const LANDLOCK_RESTRICT_SELF: usize = 446;
    pub(crate) const STATMOUNT: usize = 457;
    pub(crate) const LISTMOUNT: usize = 458;
}

/// Makes a system call, and gives its result or its negated error.
macro_rules! system_call {
    ($number:expr $(, $argument:expr)*) => {
        $crate::kernel::call($number, &[$($argument as usize),*])
    };
}
pub(crate) use system_call;

/// # Safety
///
/// The arguments must be fit for that call.
#[inline(always)]
pub(crate) unsafe fn call(number: usize, arguments: &[usize]) -> isize {
    let argument = |at: usize| arguments.get(at).copied().unwrap_or(0);
    let result: isize;
    // SAFETY: this is the kernel's convention, and the caller answers for the rest.
    unsafe {
        core::arch::asm!(
            "syscall",
            inlateout("rax") number => result,
            in("rdi") argument(0), in("rsi") argument(1), in("rdx") argument(2),
            in("r10") argument(3), in("r8") argument(4), in("r9") argument(5),
            lateout("rcx") _, lateout("r11") _,
            options(nostack),
        );
    }
    result
}

/// `struct stat`.
#[repr(C)]
pub(crate) struct Stat {
    pub(crate) device: u64,
    pub(crate) ino: u64,
    pub(crate) links: u64,
    pub(crate) mode: u32,
    pub(crate) uid: u32,
    pub(crate) gid: u32,
    pub(crate) padding: u32,
    pub(crate) special_device: u64,
    pub(crate) size: u64,
    pub(crate) block_bytes: u64,
    pub(crate) blocks: u64,
    pub(crate) times: [[i64; 2]; 3],
    pub(crate) unused: [u64; 3],
}

/// `struct statx`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(crate) struct Statx {
    pub(crate) mask: u32,
    pub(crate) block_bytes: u32,
    pub(crate) attributes: u64,
    pub(crate) links: u32,
    pub(crate) uid: u32,
    pub(crate) gid: u32,
    pub(crate) mode: u32,
    pub(crate) ino: u64,
    pub(crate) size: u64,
    pub(crate) blocks: u64,
    pub(crate) attributes_mask: u64,
    /// Of the last access, the birth, the last change and the last modification.
    pub(crate) times: [[i64; 2]; 4],
    pub(crate) special_device: [u32; 2],
    pub(crate) device: [u32; 2],
    pub(crate) mount: u64,
    pub(crate) unused: [u64; 13],
}

/// Where a path or a descriptor leads.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub(crate) device: (u32, u32),
    /// An id that no other mount ever has.
    pub(crate) mount: u64,
    pub(crate) ino: u64,
    pub(crate) attributes: u64,
    pub(crate) attributes_mask: u64,
}

/// Finds a place without a request to its filesystem. So nothing need follow `chdir`, `dup`, `close` or `chroot`.
pub(crate) fn place(at: c_int, path: &CStr) -> Option<Place> {
    const AT_STATX_DONT_SYNC: c_int = 0x4000;
    const INO_AND_UNIQUE_MOUNT: u32 = 0x4100;
    let (flags, mut found) =
        (AT_EMPTY_PATH | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, Statx::default());
    // SAFETY: it reads a string, and writes one whole structure.
    unsafe {
        system_call!(number::STATX, at, path.as_ptr(), flags, INO_AND_UNIQUE_MOUNT, &raw mut found)
    };
    let Statx { mask, device, mount, ino, attributes, attributes_mask, .. } = found;
    let place = Place { device: device.into(), mount, ino, attributes, attributes_mask };
    (mask & INO_AND_UNIQUE_MOUNT == INO_AND_UNIQUE_MOUNT).then_some(place)
}

pub(crate) fn working_directory(buffer: &mut [u8]) -> Option<&[u8]> {
    // SAFETY: it keeps within the buffer.
    let with_zero = unsafe { system_call!(number::GETCWD, buffer.as_mut_ptr(), buffer.len()) };
    buffer.get(..usize::try_from(with_zero - 1).ok()?)
}

/// Whether `path` leads somewhere without a symbolic link.
pub(crate) fn has_no_link(path: &CStr) -> bool {
    const PATH_AND_CLOEXEC: u64 = 0o12000000;
    const RESOLVE_NO_SYMLINKS: u64 = 4;
    let how = [PATH_AND_CLOEXEC, 0, RESOLVE_NO_SYMLINKS];
    // SAFETY: it reads a string and that structure, and the descriptor is our own.
    unsafe {
        let file = system_call!(
            number::OPENAT2,
            AT_FDCWD,
            path.as_ptr(),
            &raw const how,
            size_of_val(&how)
        );
        file >= 0 && system_call!(number::CLOSE, file) == 0
    }
}

/// Nanoseconds since boot, suspensions included.
pub(crate) fn now() -> u64 {
    const CLOCK_BOOTTIME: usize = 7;
    let mut time = [0u64; 2];
    // SAFETY: it writes two words.
    match unsafe { system_call!(number::CLOCK_GETTIME, CLOCK_BOOTTIME, &raw mut time) } {
        0 => time[0] * 1_000_000_000 + time[1],
        _ => u64::MAX,
    }
}

/// The calling thread's users, groups and capabilities.
pub(crate) struct Credentials {
    pub(crate) digest: u64,
    /// Whether its real ids, by which `access` goes, are its effective ones.
    pub(crate) are_real: bool,
}

static MAY_HAVE_FILE_IDS: AtomicBool = AtomicBool::new(false);

/// Notes that the program sets ids for files alone. Only the calls that set them can read them, and a filter may forbid
/// those to any other program.
pub(crate) fn heed_file_ids() {
    MAY_HAVE_FILE_IDS.store(true, SeqCst);
}

/// `None` if they cannot be read, or its ids for files are not its effective ones.
#[inline(never)]
pub(crate) fn credentials() -> Option<Credentials> {
    const CAPABILITY_VERSION: u32 = 0x2008_0522;
    let (mut users, mut groups, mut others) = ([0u32; 3], [0u32; 3], [0u32; 128]);
    let (mut header, mut capabilities) = ([CAPABILITY_VERSION, 0], [0u32; 6]);
    let (user, group) = (users.as_mut_ptr(), groups.as_mut_ptr());
    // SAFETY: each writes no more than its arrays hold.
    let results = unsafe {
        [
            system_call!(number::GETGROUPS, others.len(), &raw mut others),
            system_call!(number::GETRESUID, user, user.add(1), user.add(2)),
            system_call!(number::GETRESGID, group, group.add(1), group.add(2)),
            system_call!(number::CAPGET, &raw mut header, &raw mut capabilities),
        ]
    };
    let differs = |(call, effective): (usize, u32)| {
        // SAFETY: an invalid id changes nothing.
        unsafe { system_call!(call, u32::MAX) != effective as isize }
    };
    let file_ids = [(number::SETFSUID, users[1]), (number::SETFSGID, groups[1])];
    if MAY_HAVE_FILE_IDS.load(SeqCst) && file_ids.into_iter().any(differs) {
        return None;
    }
    let all = [&users[..], &groups, &capabilities, others.get(..results[0] as usize)?];
    let mix = |hash: u64, id: &u32| {
        (hash.rotate_left(26) ^ u64::from(*id)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    };
    results.iter().all(|result| *result >= 0).then(|| Credentials {
        digest: all.into_iter().flatten().fold(1, mix),
        are_real: users[0] == users[1] && groups[0] == groups[1],
    })
}

/// Reads an extended attribute into `value`, and returns whether it could.
pub(crate) fn get_attribute(path: &CStr, name: &CStr, value: &mut [u8]) -> bool {
    let (path, name) = (path.as_ptr(), name.as_ptr());
    // SAFETY: it reads two strings, and keeps within `value`.
    unsafe { system_call!(number::GETXATTR, path, name, value.as_mut_ptr(), value.len()) >= 0 }
}

/// Maps the table at `path`, and gives its address.
///
/// # Safety
///
/// `over` must be 0, or the address of a table, which is then replaced.
pub(crate) unsafe fn map_table(path: &CStr, over: usize) -> Option<usize> {
    const MAP_SHARED: usize = 1;
    const MADV_DONTDUMP: usize = 16;
    let flags = if over == 0 { MAP_SHARED } else { MAP_SHARED | MAP_FIXED };
    // SAFETY: the descriptor is our own, and so is whatever the mapping replaces.
    unsafe {
        let file =
            usize::try_from(system_call!(number::OPENAT, AT_FDCWD, path.as_ptr(), O_CLOEXEC))
                .ok()?;
        let address = system_call!(number::MMAP, over, Table::BYTES, PROT_READ, flags, file);
        system_call!(number::CLOSE, file);
        let address = usize::try_from(address).ok()?;
        system_call!(number::MADVISE, address, Table::BYTES, MADV_DONTDUMP);
        Some(address)
    }
}

/// # Safety
///
/// A table must be mapped at `address`.
pub(crate) unsafe fn blank_table(address: usize) {
    let flags = PRIVATE_ANONYMOUS | MAP_FIXED;
    // SAFETY: see above.
    unsafe { system_call!(number::MMAP, address, Table::BYTES, PROT_READ, flags, -1isize) };
}

/// # Safety
///
/// The same, and nobody may read there again.
pub(crate) unsafe fn unmap_table(address: usize) {
    // SAFETY: see above.
    unsafe { system_call!(number::MUNMAP, address, Table::BYTES) };
}

/// Passes each byte of a file to `take`.
pub(crate) fn read_file(path: &CStr, mut take: impl FnMut(u8)) -> Option<()> {
    let mut buffer = [0u8; 512];
    // SAFETY: it reads a string and keeps within the buffer, and the descriptor is our own.
    unsafe {
        let file = system_call!(number::OPENAT, AT_FDCWD, path.as_ptr(), O_CLOEXEC);
        let file = usize::try_from(file).ok()?;
        loop {
            let count = system_call!(number::READ, file, &raw mut buffer, buffer.len());
            if count <= 0 {
                system_call!(number::CLOSE, file);
                return (count == 0).then_some(());
            }
            buffer.iter().take(count as usize).copied().for_each(&mut take);
        }
    }
}

/// A new word, which is zero now and in every child.
pub(crate) fn word_wiped_on_fork() -> Option<*mut AtomicU64> {
    const READ_WRITE: usize = 3;
    const MADV_WIPEONFORK: usize = 18;
    // SAFETY: the page is new.
    unsafe {
        let page =
            system_call!(number::MMAP, 0, PAGE_BYTES, READ_WRITE, PRIVATE_ANONYMOUS, -1isize);
        let is_ready =
            page > 0 && system_call!(number::MADVISE, page, PAGE_BYTES, MADV_WIPEONFORK) == 0;
        is_ready.then_some(page as *mut _)
    }
}
