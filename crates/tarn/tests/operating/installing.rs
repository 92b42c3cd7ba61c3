//! Tarn among the rest of a machine: mount(8), systemd and the shell.

use std::fs;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixDatagram;
use std::process::Command;

use tarn_testbed::{Signal, Testbed, VOLUME, run_script, succeed};

use crate::TARN;

/// The testbed's variables, as a file for fstab or systemd.
fn environment_file(testbed: &Testbed) -> String {
    let command = testbed.tarn();
    let lines = command
        .get_envs()
        .map(|(name, value)| format!("{}={}\n", name.display(), value.unwrap().display()));
    lines.collect()
}

#[test]
fn fstab_and_mount_with_keys_in_a_file() {
    let testbed = Testbed::with_volume(TARN);
    let scratch = testbed.scratch();
    ["sbin", "tree"].iter().for_each(|name| fs::create_dir(scratch.join(name)).unwrap());
    symlink(TARN, scratch.join("sbin/mount.tarn")).unwrap();
    fs::write(scratch.join("keys"), environment_file(&testbed)).unwrap();
    let options = "env-file=keys,cache_size=0,log-file=log";
    let tree = scratch.join("tree");
    let line = format!(
        "{VOLUME} {} tarn defaults,_netdev,nofail,x-systemd.automount,{options} 0 0",
        tree.display()
    );
    fs::write(scratch.join("fstab"), line).unwrap();
    let script = format!(
        "mount --bind sbin /sbin
        trap '{TARN} umount tree' EXIT
        mount --fstab fstab --all && mount --fstab fstab --all
        echo written > tree/file
        {TARN} umount tree
        mount -t tarn -o noexec,{options} {VOLUME} tree 2> /dev/null || echo not ignored
        mount -t tarn -o ro,{options} {VOLUME} tree
        cat tree/file
        touch tree/file 2> /dev/null || echo read-only"
    );
    let mut private = Command::new("unshare");
    private.env_clear().current_dir(scratch).args(["--mount", "sh", "-ec", &script]);
    assert_eq!(succeed(&mut private), "not ignored\nwritten\nread-only\n");
}

#[test]
fn systemd_hears_when_the_mount_is_usable() {
    let testbed = Testbed::with_volume(TARN);
    let socket = testbed.scratch().join("notify");
    let systemd = UnixDatagram::bind(&socket).unwrap();
    let hear = || {
        let mut message = [0; 64];
        let length = systemd.recv(&mut message).unwrap();
        String::from_utf8_lossy(&message[..length]).trim().to_owned()
    };
    let mount = testbed.mount_with(|command| command.env("NOTIFY_SOCKET", &socket));
    assert_eq!(hear(), "READY=1");
    mount.signal(Signal::TERM);
    assert_eq!(hear(), "STOPPING=1");
    mount.wait_for_exit();

    let mut doomed = testbed.tarn();
    doomed.args(["mount", "--foreground", "--cache-size", "0", "s3://bucket/none"]);
    assert!(!doomed.arg(mount.path()).env("NOTIFY_SOCKET", &socket).status().unwrap().success());
    systemd.set_nonblocking(true).unwrap();
    assert!(systemd.recv(&mut [0]).is_err(), "a mount that failed said that it was ready");
}

#[test]
fn bash_completes_a_flag() {
    let script = format!(
        "eval \"$({TARN} completions bash)\"
        COMP_WORDS=(tarn mount --rej) COMP_CWORD=2
        _tarn tarn --rej mount
        echo ${{COMPREPLY[@]}}"
    );
    assert_eq!(succeed(Command::new("bash").args(["-c", &script])), "--rejoin\n");
}

#[test]
fn keys_that_may_not_write_cannot_wake_a_volume() {
    let testbed = Testbed::with_volume(TARN);
    testbed.set_store(r#"{"refuse_writes": true}"#);
    fs::create_dir(testbed.scratch().join("tree")).unwrap();
    let mut mount = testbed.tarn();
    mount.args(["mount", VOLUME, "tree", "--cache-size", "0", "--log-file", "log"]);
    insta::assert_snapshot!(String::from_utf8(mount.output().unwrap().stderr).unwrap(), @"
    Error: cannot mount s3://bucket/volume: the store refused a write to the head: these keys are not allowed to do that (403 AccessDenied: Forbidden)
    Hint: With keys that may only read, add --read-only.
    ");
    succeed(testbed.tarn().args(["export", VOLUME, "tree"]));
}

#[test]
fn a_daemon_keeps_no_lock_of_the_script_that_started_it() {
    let testbed = Testbed::with_volume(TARN);
    fs::write(testbed.scratch().join("keys"), environment_file(&testbed)).unwrap();
    let script = format!(
        "export $(cat keys) && mkdir tree && trap '{TARN} umount tree' EXIT
        flock lock {TARN} mount {VOLUME} tree --cache-size 0 --log-file log
        flock --nonblock lock true"
    );
    run_script(testbed.scratch(), &script);
}
