//! A file with no name keeps its space while it is open, and no longer.

use std::fs::{self, File};
use std::io::Read;
use std::os::fd::AsRawFd;

use fastrand::Rng;
use rustix::fs::{Mode, OFlags, fstat, open};
use tarn_testbed::{Mount, Signal, Testbed, wait_until};

use crate::{MIB, noise, testbed};

const BYTES: u64 = 24 * MIB;

/// Opens a file on `holder` and unlinks it on `remover`. Cleanup must then spare it.
fn orphan(testbed: &Testbed, holder: &Mount, remover: &Mount) -> File {
    let bytes = noise(&mut Rng::with_seed(0), BYTES);
    fs::write(remover.join("file"), &bytes).unwrap();
    let mut file = File::open(holder.join("file")).unwrap();
    fs::remove_file(remover.join("file")).unwrap();
    testbed.collect_garbage();
    assert!(testbed.stored().bytes > BYTES);
    let mut read = Vec::new();
    file.read_to_end(&mut read).unwrap();
    assert!(read == bytes);
    file
}

fn assert_space_returns(testbed: &Testbed) {
    wait_until("the orphan's space has returned", || testbed.stored().bytes < MIB);
    assert!(testbed.fsck().contains(" 0 orphans"));
}

#[test]
fn an_orphans_space_returns_after_its_last_close() {
    let testbed = testbed();
    let [remover, holder] = testbed.mounts();
    drop(orphan(&testbed, &holder, &remover));
    assert_space_returns(&testbed);
}

#[test]
fn an_orphans_space_returns_after_its_holder_crashes() {
    let testbed = testbed();
    let [remover, holder] = testbed.mounts();
    let _file = orphan(&testbed, &holder, &remover);
    holder.crash();
    assert_space_returns(&testbed);
}

#[test]
fn an_orphans_space_and_unsynced_uploads_return_after_every_mount_crashes() {
    let testbed = testbed();
    let [remover, holder] = testbed.mounts();
    let _file = orphan(&testbed, &holder, &remover);
    let _writer = holder.spawn("{ head -c 40M /dev/urandom; sleep 600; } | dd of=unsynced bs=1M");
    wait_until("packs are being sent ahead", || testbed.stored().bytes > 2 * BYTES);
    [remover, holder].into_iter().for_each(Mount::crash);
    let _cold = testbed.mount();
    assert_space_returns(&testbed);
}

/// A mount that has been sealed cannot say what it has open, but its lease has not run out.
#[test]
fn an_open_file_outlives_a_collection_while_its_mount_is_stopped() {
    for steward_leaves in [false, true] {
        let testbed = testbed();
        let [replacer, holder] = testbed.mounts();
        let scratch = testbed.scratch();
        fs::write(scratch.join("old"), noise(&mut Rng::with_seed(0), MIB)).unwrap();
        fs::copy(scratch.join("old"), replacer.join("file")).unwrap();
        // Another process holds the file, since this one's children would wait to close a copy.
        let mut reader = holder.spawn(&format!(
            "exec 3<file; cd {scratch:?}; touch opened
             until [ -e collected ]; do sleep 0.05; done; cmp old - <&3 2>&1; echo done"
        ));
        wait_until("the file is open", || scratch.join("opened").exists());
        replacer.run("echo new >draft; mv draft file; sync .");

        holder.signal(Signal::STOP);
        testbed.collect_garbage();
        assert!(replacer.log().contains("suspending a mount"));
        if steward_leaves {
            replacer.unmount();
            testbed.collect_garbage();
        }
        holder.signal(Signal::CONT);
        fs::write(scratch.join("collected"), "").unwrap();
        assert_eq!(reader.line().as_deref().map(str::trim), Some("done"));
    }
}

/// The kernel opens none of these, and keeps a node for a name that it has only looked up, too.
#[test]
fn what_is_held_without_a_handle_outlives_its_name_and_what_is_only_cached_does_not() {
    let testbed = testbed();
    let [remover, holder] = testbed.mounts();
    fs::write(remover.join("cached"), noise(&mut Rng::with_seed(0), BYTES)).unwrap();
    remover.run("mkdir -p old/inner; echo kept >old/held; mkfifo old/fifo; sync .");
    fs::metadata(holder.join("cached")).unwrap();
    fs::metadata(holder.join("old/inner")).unwrap();
    remover.run("mv old new");
    let held = ["new/inner", "new/fifo", "new/held"].map(|name| {
        open(holder.join(name), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap()
    });
    remover.run("rm -r cached new; sync .");
    testbed.collect_garbage();
    wait_until("the space of the cached file has returned", || testbed.stored().bytes < MIB);
    for held in &held {
        assert_eq!(fstat(held).unwrap().st_nlink, 0);
    }
    let path = format!("/proc/self/fd/{}", held[2].as_raw_fd());
    assert_eq!(fs::read_to_string(path).unwrap(), "kept\n");
    drop(held);
    wait_until("no orphan is left", || {
        testbed.collect_garbage();
        testbed.fsck().contains(" 0 orphans")
    });
}
