//! Quotas, through real mounts.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use rustix::fs::{Mode, OFlags, open, statvfs};
use tarn_testbed::{
    Mount, Placement, Testbed, VOLUME, run_script, side_by_side, succeed, wait_until,
};

use crate::{MIB, TARN, testbed};

fn with_quota(flags: &[&str]) -> Testbed {
    let testbed = Testbed::new(TARN, &["--latency-ms", "0-2"]);
    succeed(testbed.tarn().args(["create", VOLUME]).args(flags));
    testbed
}

#[track_caller]
fn quota(testbed: &Testbed, url: &str, args: &[&str]) -> String {
    succeed(testbed.tarn().args(["quota", url, "--listen", "127.0.0.1:0"]).args(args))
}

/// The bytes and the inodes that `df` shows as used. It rounds the bytes up to 4 KiB.
fn used(mount: &Mount<'_>) -> (u64, u64) {
    let status = statvfs(mount.path()).unwrap();
    ((status.f_blocks - status.f_bfree) * status.f_frsize, status.f_files - status.f_ffree)
}

#[track_caller]
fn await_use(mount: &Mount<'_>, expected: (u64, u64)) {
    wait_until(&format!("df shows {expected:?}"), || used(mount) == expected);
}

/// The same two figures, from a walk of a tree in which no file has holes.
fn found(mount: &Mount<'_>) -> (u64, u64) {
    let inodes = mount.run(r"find . -type f -printf '%s %i\n' -o -printf '0 %i\n' | sort -u");
    let size = |line: &str| line.split(' ').next().unwrap().parse::<u64>().unwrap();
    (inodes.lines().map(size).sum::<u64>().next_multiple_of(4096), inodes.lines().count() as u64)
}

#[track_caller]
fn assert_refused<T>(outcome: io::Result<T>) {
    assert_eq!(outcome.err().map(|error| error.kind()), Some(ErrorKind::QuotaExceeded));
}

fn mebibytes(count: u64) -> Vec<u8> {
    vec![7; (count * MIB) as usize]
}

#[test]
fn a_full_volume_refuses_growth_on_every_mount_and_deleting_makes_room_at_once() {
    let testbed = with_quota(&["--quota", "10MiB", "--quota-inodes", "5"]);
    let [here, there] = testbed.mounts();
    assert_eq!(here.run("df --output=size,used,itotal,iused . | tail -1 | xargs"), "10240 0 5 1");
    let mut file = File::create(here.join("large")).unwrap();
    file.write_all(&mebibytes(10)).unwrap();
    assert_refused(file.write(b"1"));
    file.sync_all().unwrap();
    drop(file);
    await_use(&there, (10 * MIB, 2));
    assert_refused(fs::write(there.join("small"), "1"));
    assert_refused(File::options().append(true).open(there.join("large")).unwrap().write(b"1"));

    // None of these makes the volume larger.
    there.run("ln large link; mv link other; chmod 600 other; truncate -s 1G small");
    there.run("dd if=/dev/zero of=large bs=1M count=10 conv=notrunc; head -c 10M /dev/zero >large");

    there.run("mkdir directory; ln -s . symlink");
    assert_refused(File::create(there.join("sixth")));
    assert_refused(fs::create_dir(there.join("sixth")));
    there.run("rm large");
    assert_eq!(used(&there), (10 * MIB, 5), "it has another name");
    there.run("fallocate --punch-hole --length 4M other; head -c 4M /dev/zero >small");
    there.run("mv small other; rmdir directory");
    await_use(&there, (4 * MIB, 3));
    there.run("head -c 6M /dev/zero >again");

    let cold = testbed.start_cold([here, there]);
    assert_eq!(used(&cold), (10 * MIB, 4));
    assert_refused(fs::write(cold.join("small"), "1"));
}

#[test]
fn a_quota_is_set_lowered_raised_and_removed_on_a_live_volume_and_on_a_paused_one() {
    let testbed = testbed();
    assert!(quota(&testbed, VOLUME, &[]).contains("has no quota"));
    let [here, there] = testbed.mounts();
    here.run("head -c 3M /dev/zero >first; head -c 5M /dev/zero >second");
    let shown = quota(&testbed, VOLUME, &["4MiB"]);
    assert_eq!(shown, "Bytes    8.00 MiB of 4.00 MiB\nInodes   3, with no limit\n");
    assert_refused(fs::write(there.join("new"), "1"));
    quota(&testbed, VOLUME, &["--inodes", "1"]);

    // Whatever frees space works, however far over both limits the volume is.
    there.run("truncate -s 4M second; rm new; mv second first; echo short >first; rm first");
    assert_refused(File::create(there.join("new")));
    quota(&testbed, VOLUME, &["--inodes", "none"]);
    await_use(&here, (0, 1));
    here.run("head -c 4M /dev/zero >new");
    assert_refused(fs::write(here.join("more"), "1"));
    quota(&testbed, VOLUME, &["none"]);
    there.run("head -c 4M /dev/zero >more");
    assert!(statvfs(there.path()).unwrap().f_bavail > 1 << 30);

    // What was written while there was no quota counts too.
    [here, there].into_iter().for_each(Mount::unmount);
    quota(&testbed, VOLUME, &["9MiB"]);
    let cold = testbed.mount();
    assert_eq!(used(&cold), (8 * MIB, 3));
    assert_refused(fs::write(cold.join("last"), mebibytes(2)));
}

#[test]
fn open_files_count_on_every_mount_until_they_are_closed_or_their_mount_dies() {
    let testbed = with_quota(&["--quota", "20MiB"]);
    let [here, there] = testbed.mounts();
    let mut file = File::create(there.join("scratch")).unwrap();
    file.write_all(&mebibytes(8)).unwrap();
    file.sync_all().unwrap();
    fs::remove_file(there.join("scratch")).unwrap();
    assert_eq!(used(&there), (8 * MIB, 1));
    file.write_all(&mebibytes(8)).unwrap();
    file.sync_all().unwrap();
    assert_eq!(used(&there), (16 * MIB, 1));
    wait_until("the other mount knows", || used(&here).0 > 15 * MIB && used(&here).1 == 1);
    drop(file);
    await_use(&here, (0, 1));

    // A program of its own, since each child of this one would commit the file as it closed it.
    let mut writer = there.spawn(
        r#"exec python3 -c 'import time; file = open("staged", "wb", 0)
for _ in range(16): file.write(bytes(1 << 20))
time.sleep(600)'"#,
    );
    wait_until("the other mount knows of uncommitted bytes", || used(&here).0 > 15 * MIB);
    assert_refused(fs::write(here.join("large"), mebibytes(6)));
    there.crash();
    writer.kill();
    assert_eq!(writer.line(), None);
    wait_until("they are forgotten", || fs::write(here.join("large"), mebibytes(20)).is_ok());
}

#[test]
fn holes_are_free_and_filling_them_is_not() {
    let testbed = with_quota(&["--quota", "2MiB"]);
    let mount = testbed.mount();
    let file = File::create(mount.join("sparse")).unwrap();
    file.set_len(1 << 40).unwrap();
    for offset in [1 << 30, 1 << 30, 1 << 35] {
        file.write_all_at(&mebibytes(1), offset).unwrap();
        file.sync_all().unwrap();
    }
    assert_refused(file.write_at(b"1", 0));
    assert_eq!(used(&mount), (2 * MIB, 2));
}

#[test]
fn mounts_that_fill_a_volume_together_all_stop_and_can_empty_it() {
    let testbed = with_quota(&["--quota", "24MiB"]);
    let mounts: [_; 3] = testbed.mounts();
    side_by_side(&mounts, |index, mount| {
        let fill = |number| fs::write(mount.join(format!("{index}-{number}")), [7; 256 << 10]);
        // That is more than the quota, for each of them.
        assert_refused((0..100).try_for_each(fill));
    });
    let (bytes, inodes) = found(&mounts[0]);
    assert!(bytes >= 24 * MIB, "they stopped at {bytes}");
    await_use(&mounts[1], (24 * MIB, inodes));
    side_by_side(&mounts, |index, mount| mount.run(&format!("rm {index}-*")));
    mounts.iter().for_each(|mount| await_use(mount, (0, 1)));
}

#[test]
fn the_count_is_exact_after_mounts_and_their_steward_are_killed_at_work() {
    let testbed = with_quota(&["--quota", "1GiB"]);
    let churn = "for i in $(seq 100000); do
        head -c $((RANDOM * 4)) /dev/zero >file-$((RANDOM % 20)); echo more >>file-$((RANDOM % 20))
        mkdir -p directory-$((RANDOM % 5)); rmdir directory-$((RANDOM % 5))
        mv file-$((RANDOM % 20)) file-$((RANDOM % 20)); rm file-$((RANDOM % 20)); echo
    done 2>/dev/null || true";
    let mut mounts = Vec::from(testbed.mounts::<3>());
    for _ in 0..2 {
        let mut jobs: Vec<_> = mounts.iter().map(|mount| mount.spawn(churn)).collect();
        jobs.iter_mut().for_each(|job| (0..15).for_each(|_| _ = job.line().unwrap()));
        mounts.remove(0).crash();
        jobs[1..].iter_mut().for_each(|job| (0..30).for_each(|_| _ = job.line().unwrap()));
        mounts.push(testbed.mount());
    }
    let logs: Vec<_> = mounts.iter().map(Mount::log).collect();
    mounts.into_iter().for_each(Mount::crash);
    assert!(!testbed.fsck().contains("count is off"));
    assert!(!logs.concat().contains("correcting the quota"), "a compaction had to correct it");
    let cold = testbed.mount();
    await_use(&cold, found(&cold));
}

#[test]
fn an_import_counts_and_a_fork_starts_with_its_parents_quota_and_use() {
    let testbed = Testbed::new(TARN, &["--latency-ms", "0-2"]);
    run_script(testbed.scratch(), "mkdir tree; head -c 3M /dev/zero >tree/a; ln tree/a tree/b");
    let create = |limit| testbed.tarn().args(["create", VOLUME, "--from", "tree", limit]).output();
    for limit in ["--quota=2MiB", "--quota-inodes=1"] {
        let said = String::from_utf8(create(limit).unwrap().stderr).unwrap();
        assert!(said.contains("3145728 bytes in 2 inodes, which is over the quota"), "{said}");
    }
    assert!(create("--quota=5MiB").unwrap().status.success());
    let parent = testbed.mount();
    parent.run("head -c 1M /dev/zero >c");
    let url = "s3://bucket/fork";
    succeed(testbed.tarn().args(["fork", VOLUME, url]));

    // What the fork keeps alive is no longer the parent's to pay for.
    parent.run("rm a b c");
    await_use(&parent, (0, 1));
    let fork = testbed.mount_placed(Placement { url, ..Placement::default() });
    assert_eq!(used(&fork), (4 * MIB, 3));
    assert_refused(fs::write(fork.join("d"), mebibytes(2)));
    quota(&testbed, url, &["6MiB"]);
    fork.run("head -c 2M /dev/zero >d");
    assert_refused(fs::write(parent.join("d"), mebibytes(6)));
}

/// Opens a file as a shell does for `>`, which commits the truncation.
fn redirect(mount: &Mount<'_>, name: &str) -> File {
    let file = File::create(mount.join(name)).unwrap();
    file.try_clone().unwrap()
}

#[test]
fn the_room_of_a_truncated_file_is_not_given_out_twice() {
    let testbed = with_quota(&["--quota", "10MiB"]);
    let mount = testbed.mount();
    mount.run("head -c 4M /dev/zero | tee one >two; head -c 4K /dev/zero >small");
    quota(&testbed, VOLUME, &["5MiB"]);
    // Rewrites that overlap all fit, however far over its limit the volume is.
    for mut file in ["one", "two"].map(|name| redirect(&mount, name)) {
        file.write_all(&mebibytes(4)).unwrap();
    }
    let mut longer = redirect(&mount, "one");
    longer.write_all(&mebibytes(4)).unwrap();
    assert_refused(longer.write(b"1"));
    drop(longer);

    let [mut one, mut two, mut small] = ["one", "two", "small"].map(|name| redirect(&mount, name));
    assert_refused(fs::write(mount.join("other"), mebibytes(5)));
    // That room was kept for the rewrites. It is anybody's once they are closed.
    for (file, bytes) in [(&mut one, 4 << 20), (&mut two, 4 << 20), (&mut small, 4096)] {
        file.write_all(&vec![7; bytes]).unwrap();
        file.set_len(0).unwrap();
    }
    drop((one, two, small));
    let [mut one, mut two] = ["one", "two"].map(|name| redirect(&mount, name));
    fs::write(mount.join("other"), mebibytes(5)).unwrap();
    for _ in 0..8 {
        for file in [&mut one, &mut two] {
            file.set_len(file.metadata().unwrap().len()).unwrap();
            let _ = file.write(&[7; 256 << 10]);
            file.sync_all().unwrap();
        }
    }
    assert!(found(&mount).0 <= 5 * MIB);
}

#[test]
fn a_file_that_could_be_opened_again_counts_on_every_mount_and_any_other_stops_at_once() {
    let testbed = with_quota(&["--quota", "10MiB"]);
    let [here, there] = testbed.mounts();
    for _ in 0..20 {
        here.run("head -c 8M /dev/zero >file");
        fs::remove_file(here.join("file")).unwrap();
        fs::write(here.join("next"), mebibytes(8)).unwrap();
        fs::remove_file(here.join("next")).unwrap();
        assert_eq!(used(&here), (0, 1));
    }
    here.run("head -c 8M /dev/zero >file; touch other");
    let held = open(here.join("file"), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
    here.run("mv other file");
    assert_eq!(used(&here), (8 * MIB, 2));
    drop(File::open(format!("/proc/self/fd/{}", held.as_raw_fd())).unwrap());
    assert_refused(fs::write(here.join("file"), mebibytes(3)));
    here.run("rm file; sync .");
    await_use(&there, (8 * MIB, 1));
    drop(held);
    [here, there].iter().for_each(|mount| await_use(mount, (0, 1)));
}

#[test]
fn a_rewrite_stays_whole_on_a_full_volume() {
    let testbed = with_quota(&["--quota", "10MiB"]);
    let [here, there] = testbed.mounts();
    here.run("head -c 8M /dev/zero >log; head -c 2M /dev/zero >rewritten");
    let rewritten = File::create(here.join("rewritten")).unwrap();
    rewritten.set_len(1).unwrap();
    assert_eq!(fs::metadata(there.join("rewritten")).unwrap().len(), 2 * MIB);
}

#[test]
fn ftruncate_keeps_its_room_and_a_crash_leaves_the_old_bytes() {
    let testbed = with_quota(&["--quota", "10MiB"]);
    let [here, there] = testbed.mounts();
    there.run("head -c 6M /dev/zero >dense");
    there.run("truncate -s 1G sparse; head -c 4M /dev/zero >>sparse");
    // A program of its own, since each child of this one would commit the files as it closed them.
    let mut writer = there.spawn(
        r#"exec python3 -c 'import os, time
os.ftruncate(os.open("dense", os.O_WRONLY), 1 << 20)
os.ftruncate(os.open("sparse", os.O_WRONLY), (1 << 30) + (1 << 20))
print(flush=True); time.sleep(600)'"#,
    );
    writer.line().unwrap();
    assert_eq!(used(&there), (10 * MIB, 3));
    await_use(&here, (10 * MIB, 3));
    assert_refused(fs::write(here.join("more"), "1"));
    there.crash();
    writer.kill();
    assert_eq!(fs::read(here.join("dense")).unwrap().len() as u64, 6 * MIB);
    assert_eq!(fs::metadata(here.join("sparse")).unwrap().len(), (1 << 30) + 4 * MIB);
}

#[test]
fn any_rewrite_fits_under_a_limit_that_was_set_far_too_low() {
    let testbed = with_quota(&["--quota", "20MiB"]);
    let mount = testbed.mount();
    mount.run("truncate -s 1G sparse; head -c 8M /dev/zero | tee log >>sparse");
    quota(&testbed, VOLUME, &["2MiB"]);
    redirect(&mount, "sparse").write_all_at(&mebibytes(8), 1 << 30).unwrap();
    let mut log = File::options().append(true).open(mount.join("log")).unwrap();
    log.set_len(0).unwrap();
    log.sync_all().unwrap();
    log.write_all(&mebibytes(8)).unwrap();
    log.sync_all().unwrap();

    log.set_len(0).unwrap();
    drop(log);
    fs::remove_file(mount.join("sparse")).unwrap();
    wait_until("the room of both is free", || fs::write(mount.join("other"), mebibytes(2)).is_ok());
}
