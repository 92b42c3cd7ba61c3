//! What a mount gives back once it has been left alone for a minute.

use std::fs::{self, File};
use std::io::read_to_string;

use tarn_testbed::{Testbed, wait_until};

use crate::TARN;

#[test]
fn an_idle_mount_keeps_only_the_inodes_that_are_in_use() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    mount.run("mkdir -p unused/{1..30}/{1..10} used && echo kept >used/file && echo back >unused/1/1/file");
    let open = File::open(mount.join("used/file")).unwrap();

    wait_until("it sheds its caches", || mount.log().contains("given back its caches"));
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version = release.split(['.', '-']).map_while(|number| number.trim().parse::<u32>().ok());
    if version.ge([6, 18]) {
        assert!(mount.log().contains("inodes=3\n"), "{}", mount.log());
    }
    assert_eq!(read_to_string(open).unwrap(), "kept\n");
    assert_eq!(fs::read_to_string(mount.join("unused/1/1/file")).unwrap(), "back\n");
}
