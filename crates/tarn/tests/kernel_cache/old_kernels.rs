//! Before Linux 6.6, a handle can have right reads or shared mappings, but not both.

use std::fs::File;
use std::ptr;

use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags, mmap};
use tarn_testbed::Testbed;

use crate::{TARN, mount_with_shim};

#[test]
fn shared_mappings_are_what_goes() {
    let testbed = Testbed::with_volume(TARN);
    let mount = mount_with_shim(&testbed, "old_kernel.c", |it| it);
    assert!(mount.log().contains("Linux 6.6"));
    assert_eq!(mount.run("cp /bin/echo program; ./program runs"), "runs");
    let file = File::open(mount.join("program")).unwrap();
    // SAFETY: the mapping is never used.
    let map = |how| unsafe { mmap(ptr::null_mut(), 1, ProtFlags::READ, how, &file, 0) }.map(drop);
    // The kernel refuses that only for a handle whose reads go around its pages.
    assert_eq!(map(MapFlags::SHARED), Err(Errno::NODEV));
    assert_eq!(map(MapFlags::PRIVATE), Ok(()));
}
