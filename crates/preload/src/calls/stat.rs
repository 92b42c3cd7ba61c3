//! `stat` and its like.

use core::ffi::{c_char, c_int};

use super::errno::{ENOENT, fail};
use crate::kernel::number::{FSTAT, NEWFSTATAT, STATX};
use crate::kernel::{
    AT_EMPTY_PATH, AT_FDCWD, AT_NO_AUTOMOUNT, AT_SYMLINK_NOFOLLOW, Place, Stat, Statx,
};
use crate::mounts;
use crate::walk::{Answer, Need, resolve};

const STATX_BASIC_STATS: u32 = 0x7ff;
/// A mount never gives a time of birth.
const STATX_BTIME: u32 = 0x800;
/// The kernel gives it unasked.
const STATX_MNT_ID: u32 = 0x1000;

stand_in!([stat, stat64](path: *const c_char, out: *mut Stat) -> c_int, {
    answer: answer(AT_FDCWD, path, 0, out, plain),
    otherwise: (NEWFSTATAT, AT_FDCWD, path, out, 0),
});
stand_in!([lstat, lstat64](path: *const c_char, out: *mut Stat) -> c_int, {
    answer: answer(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, out, plain),
    otherwise: (NEWFSTATAT, AT_FDCWD, path, out, AT_SYMLINK_NOFOLLOW),
});
stand_in!([fstat, fstat64](file: c_int, out: *mut Stat) -> c_int, {
    answer: answer_for_descriptor(file, out),
    otherwise: (FSTAT, file, out),
});
stand_in!([fstatat, fstatat64](at: c_int, path: *const c_char, out: *mut Stat, flags: c_int) -> c_int, {
    answer: answer(at, path, flags, out, plain),
    otherwise: (NEWFSTATAT, at, path, out, flags),
});
stand_in!(statx(at: c_int, path: *const c_char, flags: c_int, mask: u32, out: *mut Statx) -> c_int, {
    answer: answer_statx(at, path, flags, mask, out),
    otherwise: (STATX, at, path, flags, mask, out),
});

// Programs that were built before glibc 2.33 call these. Both versions have the same layout here.
stand_in!([__xstat, __xstat64](version: c_int, path: *const c_char, out: *mut Stat) -> c_int, {
    answer: answer(AT_FDCWD, path, 0, out, plain),
    otherwise: (NEWFSTATAT, AT_FDCWD, path, out, 0),
});
stand_in!([__lxstat, __lxstat64](version: c_int, path: *const c_char, out: *mut Stat) -> c_int, {
    answer: answer(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, out, plain),
    otherwise: (NEWFSTATAT, AT_FDCWD, path, out, AT_SYMLINK_NOFOLLOW),
});
stand_in!([__fxstat, __fxstat64](version: c_int, file: c_int, out: *mut Stat) -> c_int, {
    answer: answer_for_descriptor(file, out),
    otherwise: (FSTAT, file, out),
});
stand_in!([__fxstatat, __fxstatat64](version: c_int, at: c_int, path: *const c_char, out: *mut Stat, flags: c_int) -> c_int, {
    answer: answer(at, path, flags, out, plain),
    otherwise: (NEWFSTATAT, at, path, out, flags),
});

/// # Safety
///
/// Each pointer must be null or valid.
unsafe fn answer<T>(
    at: c_int,
    path: *const c_char,
    flags: c_int,
    out: *mut T,
    convert: fn(Place, tarn_table::Stat) -> Option<T>,
) -> Option<c_int> {
    if out.is_null() || flags & !(AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_EMPTY_PATH) != 0 {
        return None;
    }
    // SAFETY: see above.
    unsafe {
        let Answer::Found(place, stat) = resolve(at, path, flags, Need::Attributes)? else {
            return Some(fail(ENOENT));
        };
        out.write_unaligned(convert(place, stat)?);
    }
    Some(0)
}

/// # Safety
///
/// The same.
pub(super) unsafe fn answer_statx(
    at: c_int,
    path: *const c_char,
    flags: c_int,
    mask: u32,
    out: *mut Statx,
) -> Option<c_int> {
    let is_basic = mask & !(STATX_BASIC_STATS | STATX_BTIME) == 0;
    // SAFETY: see above.
    is_basic.then(|| unsafe { answer(at, path, flags, out, extended) })?
}

/// # Safety
///
/// `out` must be null or valid.
unsafe fn answer_for_descriptor(file: c_int, out: *mut Stat) -> Option<c_int> {
    // SAFETY: see above.
    (file >= 0).then(|| unsafe { answer(file, c"".as_ptr(), AT_EMPTY_PATH, out, plain) })?
}

fn plain(place: Place, stat: tarn_table::Stat) -> Option<Stat> {
    let tarn_table::Stat { mode, links, uid, gid, device, block_bytes, size, blocks, times } = stat;
    let (major, minor) = place.device;
    Some(Stat {
        device: (minor & 0xff | major << 8 | (minor & !0xff) << 12).into(),
        ino: place.ino,
        links: links.into(),
        mode,
        uid,
        gid,
        padding: 0,
        special_device: device.into(),
        size,
        block_bytes: block_bytes.into(),
        blocks,
        times,
        unused: [0; _],
    })
}

fn extended(place: Place, stat: tarn_table::Stat) -> Option<Statx> {
    let tarn_table::Stat { mode, links, uid, gid, device, block_bytes, size, blocks, times } = stat;
    let [accessed, modified, changed] = times;
    Some(Statx {
        mask: STATX_BASIC_STATS | STATX_MNT_ID,
        mount: mounts::short_id(place.mount)?,
        block_bytes,
        attributes: place.attributes,
        links,
        uid,
        gid,
        mode,
        ino: place.ino,
        size,
        blocks,
        attributes_mask: place.attributes_mask,
        times: [accessed, [0; 2], changed, modified],
        special_device: [device >> 8 & 0xfff, device & 0xff | device >> 12 & !0xff],
        device: place.device.into(),
        ..Statx::default()
    })
}
