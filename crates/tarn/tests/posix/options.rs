//! Mounts that differ from the usual: read-only, with asynchronous close, and without root.

use std::fs::{self, File};

use rustix::io::Errno;
use tarn_testbed::{Testbed, VOLUME, succeed};

use crate::{TARN, errno, names, testbed};

#[test]
fn a_read_only_mount_refuses_changes_and_follows_the_others() {
    let testbed = testbed();
    let reader = testbed.mount_with(|command| command.arg("--read-only"));
    let writer = testbed.mount();
    for text in ["one", "two"] {
        fs::write(writer.join("file"), text).unwrap();
        assert_eq!(reader.run("flock --shared file cat file"), text);
    }
    assert_eq!(errno(File::options().write(true).open(reader.join("file"))), Errno::ROFS);
    assert_eq!(errno(fs::create_dir(reader.join("directory"))), Errno::ROFS);
    assert_eq!(errno(fs::remove_file(reader.join("file"))), Errno::ROFS);
    assert_eq!(testbed.start_cold([writer, reader]).run("ls; cat file"), "file\ntwo");
}

#[test]
fn asynchronous_close_is_still_seen_at_once_and_saved_by_fsync_or_unmounting() {
    let testbed = Testbed::new(TARN, &[]);
    succeed(testbed.tarn().args(["create", VOLUME]));
    let hasty = || testbed.mount_with(|command| command.arg("--async-close"));
    let (here, there) = (hasty(), testbed.mount());
    for round in 0..20 {
        fs::write(here.join("seen"), round.to_string()).unwrap();
        assert_eq!(fs::read_to_string(there.join("seen")).unwrap(), round.to_string());
    }
    there.unmount();

    here.run("for n in $(seq 100); do echo $n > synced-$n; done; sync synced-100");
    here.crash();
    let here = hasty();
    here.run("for n in $(seq 100); do echo $n > unmounted-$n; done");
    let cold = testbed.start_cold([here]);
    assert_eq!(names(cold.path()).len(), 201);
    cold.run("for n in $(seq 100); do grep -qx $n synced-$n; grep -qx $n unmounted-$n; done");
}

#[test]
#[ignore = "needs a machine whose /dev/fuse is open to all users, as udev makes it"]
fn an_ordinary_user_mounts_through_fusermount3() {
    let testbed = testbed();
    let mut command = std::process::Command::new("unshare");
    command.envs(testbed.tarn().get_envs().filter_map(|(name, value)| Some((name, value?))));
    // The namespace gives the user a home.
    let script = r#"
        mount -t tmpfs home /home; cd /home; chown nobody .
        cp "$0" tarn
        setpriv --reuid nobody --regid nogroup --clear-groups env HOME=/home bash -euc "
            mkdir tree; ./tarn mount $1 tree --listen 127.0.0.1:0 --best-effort
            trap './tarn umount tree' EXIT
            cat tree/open/greeting; echo hello root > tree/open/reply
            test -s .local/state/tarn.log"
        ! mountpoint -q tree"#;
    let mount = testbed.mount();
    mount.run("install -d -m 777 open; echo hello nobody > open/greeting");
    let heard = succeed(command.args(["--mount", "bash", "-euc", script, TARN, VOLUME]));
    assert_eq!(heard, "hello nobody\n");
    assert_eq!(mount.run("stat -c %U open/reply; cat open/reply"), "nobody\nhello root");
}
