//! What the commands say when something is wrong, and that they then leave nothing behind.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use insta::assert_snapshot;
use tarn_cloud::{CloudBackend, StoreConfig};
use tarn_format::Head;
use tarn_store::{Backend, Condition};
use tarn_testbed::{Signal, Testbed, VOLUME, succeed, wait_until};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");

const OTHER: i32 = 1;
const ABSENT: i32 = 3;
const EXISTS: i32 = 4;
const REFUSED: i32 = 5;
const BUSY: i32 = 6;
const UNREACHABLE: i32 = 7;

fn mount_command(testbed: &Testbed, url: &str, directory: impl AsRef<Path>) -> Command {
    fs::create_dir_all(testbed.scratch().join("tree")).unwrap();
    let mut command = testbed.tarn();
    command.args(["mount", url, "--log-file", "log", "--cache-size", "0"]).arg(directory.as_ref());
    command
}

/// Runs a command that must fail with `status`, and returns what it said.
fn complaint(testbed: &Testbed, status: i32, command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(status));
    let tree = testbed.scratch().join("tree");
    assert!(!fs::read_to_string("/proc/mounts").unwrap().contains(tree.to_str().unwrap()));
    String::from_utf8(output.stderr).unwrap().replace(testbed.endpoint(), "ENDPOINT")
}

/// The same, and the store must be as it was.
fn refusal(testbed: &Testbed, status: i32, command: &mut Command) -> String {
    let before = files_under(&testbed.scratch().join("store"));
    let said = complaint(testbed, status, command);
    assert!(before == files_under(&testbed.scratch().join("store")), "the store has changed");
    said
}

fn files_under(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_under(&entry.unwrap().path())).collect(),
        Err(_) => [(path.to_owned(), fs::read(path).unwrap())].into(),
    }
}

#[test]
fn a_missing_volume() {
    let testbed = Testbed::with_volume(TARN);
    assert_snapshot!(refusal(&testbed, ABSENT, &mut mount_command(&testbed, "s3://bucket/other", "tree")), @"
    Error: cannot mount s3://bucket/other: there is no volume there
    Hint: Check the URL, or make a volume there with `tarn create`.
    ");
}

#[test]
fn a_volume_that_exists() {
    let testbed = Testbed::with_volume(TARN);
    assert_snapshot!(refusal(&testbed, EXISTS, testbed.tarn().args(["create", VOLUME])), @"
    Error: cannot create s3://bucket/volume: the volume exists already
    Hint: Mount it, or choose another name.
    ");
}

#[test]
fn a_missing_source() {
    let testbed = Testbed::new(TARN, &[]);
    assert_snapshot!(refusal(&testbed, OTHER, testbed.tarn().args(["create", VOLUME, "--from", "nowhere"])), @"Error: cannot create s3://bucket/volume: nowhere: No such file or directory");
}

#[test]
fn a_store_that_ignores_conditions() {
    let testbed = Testbed::new(TARN, &["--ignore-conditions"]);
    assert_snapshot!(refusal(&testbed, OTHER, testbed.tarn().args(["create", VOLUME])), @"
    Error: cannot create s3://bucket/volume: the store accepted two conflicting writes with If-None-Match
    Hint: Tarn needs atomic If-None-Match and If-Match. Check that the endpoint supports both.
    ");
}

#[test]
fn wrong_keys() {
    let testbed = Testbed::with_volume(TARN);
    let mut mount = mount_command(&testbed, VOLUME, "tree");
    assert_snapshot!(refusal(&testbed, REFUSED, mount.env("AWS_SECRET_ACCESS_KEY", "wrong")), @"
    Error: cannot mount s3://bucket/volume: the store refused: the secret key is wrong (403 SignatureDoesNotMatch: Forbidden)
    Hint: Check the bucket's name, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION, or for az:// the AZURE_ variables.
    ");
}

#[test]
fn an_unreachable_store() {
    let testbed = Testbed::with_volume(TARN);
    let mut mount = mount_command(&testbed, VOLUME, "tree");
    assert_snapshot!(refusal(&testbed, UNREACHABLE, mount.env("AWS_ENDPOINT_URL", "http://127.0.0.1:1")), @"
    Error: cannot mount s3://bucket/volume: the store is not answering: Connection refused (os error 111)
    Hint: Check AWS_ENDPOINT_URL, or for az:// the account, and that this machine can reach it.
    ");
}

#[test]
fn an_unreachable_steward() {
    let testbed = Testbed::with_volume(TARN);
    // It takes connections and never answers them, as a firewall might.
    let void = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = void.local_addr().unwrap().to_string();
    let steward = testbed.mount_with(|command| command.args(["--advertise", &address]));
    let said = std::thread::scope(|scope| {
        let newcomer = scope.spawn(|| {
            complaint(&testbed, UNREACHABLE, &mut mount_command(&testbed, VOLUME, "tree"))
        });
        while !newcomer.is_finished() {
            fs::write(steward.join("sign of life"), "").unwrap();
        }
        newcomer.join().unwrap()
    });
    assert_snapshot!(said.replace(&address, "ADDRESS"), @"
    Error: cannot mount s3://bucket/volume: the mount that coordinates this volume is alive, but cannot be reached at ADDRESS
    Hint: Mounts must reach each other. Check the firewall, and their --listen and --advertise.
    ");
}

#[tokio::test]
async fn a_newer_format() {
    let testbed = Testbed::with_volume(TARN);
    let command = testbed.tarn();
    let variables =
        command.get_envs().filter_map(|(name, value)| name.to_str().zip(value?.to_str()));
    let store =
        CloudBackend::new(&VOLUME.parse().unwrap(), &StoreConfig::from_variables(variables))
            .unwrap();
    let head = store.get(Head::KEY, None).await.unwrap();
    let mut newer = head.bytes.to_vec();
    let version = tarn_format::FORMAT_VERSION.to_le_bytes();
    let position = newer.windows(4).position(|bytes| bytes == version).unwrap();
    newer[position] = 99;
    store.put(Head::KEY, newer.into(), Condition::Unchanged(head.version)).await.unwrap();
    assert_snapshot!(refusal(&testbed, REFUSED, &mut mount_command(&testbed, VOLUME, "tree")), @"
    Error: cannot mount s3://bucket/volume: it has format 99, and this build knows formats up to 9
    Hint: Upgrade Tarn on this machine.
    ");
}

#[test]
fn bad_mount_points() {
    let testbed = Testbed::with_volume(TARN);
    fs::write(testbed.scratch().join("file"), "").unwrap();
    assert_snapshot!(refusal(&testbed, OTHER, &mut mount_command(&testbed, VOLUME, "nowhere")), @"
    Error: cannot mount s3://bucket/volume: nowhere: No such file or directory
    Hint: The mount point must be an existing directory.
    ");
    assert_snapshot!(refusal(&testbed, OTHER, &mut mount_command(&testbed, VOLUME, "file")), @"
    Error: cannot mount s3://bucket/volume: file: Not a directory
    Hint: The mount point must be an existing directory.
    ");
    assert_snapshot!(refusal(&testbed, ABSENT, testbed.tarn().args(["umount", "tree"])), @"
    Error: cannot unmount: no volume is mounted at tree
    Hint: `findmnt -t fuse.tarn,fuseblk.tarn` lists the mounts.
    ");
}

#[test]
fn a_mount_point_in_use() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    let said = |status, command: &mut Command| {
        complaint(&testbed, status, command).replace(mount.path().to_str().unwrap(), "DIR")
    };
    assert_snapshot!(said(EXISTS, &mut mount_command(&testbed, VOLUME, mount.path())), @"
    Error: cannot mount s3://bucket/volume: s3://bucket/volume is mounted there already
    Hint: Run `tarn umount DIR` first.
    ");
    let _open = File::create(mount.join("file")).unwrap();
    assert_snapshot!(said(BUSY, testbed.tarn().arg("umount").arg(mount.path())), @"
    Error: cannot unmount: DIR is in use
    Hint: Stop the programs that use it (`fuser -m` lists them), or send its daemon SIGTERM.
    ");
}

#[test]
fn mounting_over_a_killed_mount() {
    let testbed = Testbed::with_volume(TARN);
    let killed = testbed.mount();
    fs::write(killed.join("file"), "saved").unwrap();
    killed.signal(Signal::KILL);
    succeed(&mut mount_command(&testbed, VOLUME, killed.path()));
    assert_eq!(fs::read_to_string(killed.join("file")).unwrap(), "saved");
    succeed(testbed.tarn().arg("umount").arg(killed.path()));
    assert_eq!(fs::read_dir(killed.path()).unwrap().count(), 0, "a mount is still there");
}

#[test]
fn a_plain_umount_saves_too() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    fs::create_dir(mount.join("never synced")).unwrap();
    succeed(Command::new("umount").arg(mount.path()));
    mount.wait_for_exit();
    assert!(testbed.mount().join("never synced").is_dir());
}

#[test]
fn umount_of_a_paused_daemon_waits_for_it_to_save() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    fs::create_dir(mount.join("never synced")).unwrap();
    mount.signal(Signal::STOP);
    let mut umount = testbed.tarn().arg("umount").arg(mount.path()).spawn().unwrap();
    let is_mounted =
        || fs::read_to_string("/proc/mounts").unwrap().contains(mount.path().to_str().unwrap());
    wait_until("it has acted", || !is_mounted() || umount.try_wait().unwrap().is_some());
    mount.signal(Signal::CONT);
    assert!(umount.wait().unwrap().success());
    assert!(testbed.mount().join("never synced").is_dir());
}

/// Every container that starts takes a copy of the machine's mounts, as a bind mount does.
#[test]
fn umount_ends_a_daemon_whose_mount_has_a_copy() {
    let testbed = Testbed::with_volume(TARN);
    let (mount, copy) = (testbed.mount(), testbed.scratch().join("copy"));
    fs::create_dir(&copy).unwrap();
    succeed(Command::new("mount").arg("--bind").args([mount.path(), &copy]));
    mount.unmount();
    succeed(testbed.tarn().arg("umount").arg(&copy));
}

#[test]
fn a_daemon_keeps_none_of_its_files_in_its_own_mount() {
    let testbed = Testbed::with_volume(TARN);
    symlink("tree/not there yet", testbed.scratch().join("link")).unwrap();
    let mut linked = mount_command(&testbed, VOLUME, "tree");
    linked.args(["--pid-file", "link/pid"]);
    let mut homely = mount_command(&testbed, VOLUME, "tree");
    homely.env_remove("AWS_ACCESS_KEY_ID").env("HOME", testbed.scratch().join("tree"));
    for mut command in [linked, homely] {
        let said = refusal(&testbed, OTHER, &mut command);
        assert!(said.contains("would be inside the mount"), "{said}");
    }
}

#[test]
fn a_reader_that_has_seen_enough() {
    let testbed = Testbed::with_volume(TARN);
    for arguments in [["fsck", VOLUME], ["status", VOLUME], ["completions", "bash"]] {
        let (_, unread) = std::io::pipe().unwrap();
        succeed(testbed.tarn().args(arguments).stdout(unread));
    }
}
