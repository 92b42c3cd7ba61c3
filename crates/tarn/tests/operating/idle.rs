//! What a mount gives back once it has been left alone for a minute, or has too much.

use std::fs::{self, File};
use std::io::read_to_string;
use std::os::unix::fs::symlink;

use tarn_testbed::{Testbed, wait_until};

use crate::TARN;

fn can_evict_inodes() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    release.split(['.', '-']).map_while(|number| number.trim().parse::<u32>().ok()).ge([6, 18])
}

#[test]
fn a_busy_mount_does_not_keep_every_inode_of_a_large_tree() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    mount.run("echo kept >file");
    let open = File::open(mount.join("file")).unwrap();
    (0..105_000).for_each(|number| symlink("file", mount.join(number.to_string())).unwrap());

    wait_until("it sheds inodes", || mount.log().contains("has had the kernel forget inodes"));
    let log = mount.log();
    let left: usize = log.split(" left=").nth(1).unwrap().lines().next().unwrap().parse().unwrap();
    assert!(left < 6_000 || !can_evict_inodes(), "{log}");
    assert_eq!(read_to_string(open).unwrap(), "kept\n");
    assert_eq!(fs::read_to_string(mount.join("7")).unwrap(), "kept\n");
}

#[test]
fn an_idle_mount_keeps_only_the_inodes_that_are_in_use() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    mount.run("mkdir -p unused/{1..30}/{1..10} used && echo kept >used/file && echo back >unused/1/1/file");
    let open = File::open(mount.join("used/file")).unwrap();

    wait_until("it sheds its caches", || mount.log().contains("given back its caches"));
    if can_evict_inodes() {
        assert!(mount.log().contains("inodes=3\n"), "{}", mount.log());
    }
    assert_eq!(read_to_string(open).unwrap(), "kept\n");
    assert_eq!(fs::read_to_string(mount.join("unused/1/1/file")).unwrap(), "back\n");
}
