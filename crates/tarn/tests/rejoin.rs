//! `tarn mount --rejoin` and `tarn rejoin`

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use tarn_testbed::{Mount, Signal, Testbed, VOLUME, succeed, wait_until};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");

/// A child closes its copies of all this process's descriptors, and closing commits. So no test may
/// start a process while another has writes that are meant to be lost.
fn alone() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

#[track_caller]
fn assert_eio<T: std::fmt::Debug>(outcome: io::Result<T>) {
    assert_eq!(outcome.unwrap_err().raw_os_error(), Some(libc::EIO));
}

fn open_to_write(mount: &Mount<'_>, name: &str) -> io::Result<File> {
    File::options().read(true).write(true).open(mount.join(name))
}

fn rejoin(testbed: &Testbed, mount: &Mount<'_>) -> String {
    succeed(testbed.tarn().arg("rejoin").arg(mount.path()))
}

fn close(file: File) -> io::Result<()> {
    // SAFETY: the descriptor is ours, and is not used again.
    if unsafe { libc::close(file.into_raw_fd()) } == 0 {
        Ok(())
    } else {
        Err(io::Error::last_os_error())
    }
}

/// Pauses `zombie` after its last act until a lock of its has been given away, so that it lapses,
/// and waits for it to register again.
fn lapse(
    testbed: &Testbed,
    steward: &Mount<'_>,
    zombie: &Mount<'_>,
    last_act: impl FnOnce() -> io::Result<()>,
) {
    let before = testbed.vitals(zombie)["writer"].as_u64();
    let [held, wanted] = [zombie, steward].map(|mount| {
        File::options().append(true).create(true).open(mount.join("contested")).unwrap()
    });
    held.lock().unwrap();
    last_act().unwrap();
    zombie.signal(Signal::STOP);
    wanted.lock().unwrap();
    drop(wanted);
    zombie.signal(Signal::CONT);
    wait_until("the zombie has a new identity", || {
        let now = testbed.vitals(zombie);
        now["writer"].as_u64() > before && now["is_served"] == true
    });
}

/// It would carry on from an offset at which there are now other bytes.
#[test]
fn a_descriptor_that_has_read_what_a_lapse_takes_back_reads_no_more() {
    let _alone = alone();
    let testbed = Testbed::with_volume(TARN);
    let (steward, zombie) = (testbed.mount(), testbed.mount());
    fs::write(zombie.join("file"), "saved").unwrap();
    let writer = open_to_write(&zombie, "file").unwrap();
    let [early, late] = [(); 2].map(|()| File::open(zombie.join("file")).unwrap());
    let read = |file: &File| file.read_at(&mut [0; 100], 0);
    assert_eq!(read(&early).unwrap(), 5);
    lapse(&testbed, &steward, &zombie, || {
        writer.write_all_at(b"lost", 5)?;
        read(&late).map(|length| assert_eq!(length, 9))
    });
    assert_eio(read(&early));
    assert_eio(close(writer.try_clone().unwrap()));
    assert_eio(read(&early));
    rejoin(&testbed, &zombie);
    assert_eio(read(&late));
    assert_eq!(read(&early).unwrap(), 5);
}

#[test]
fn without_the_flag_a_lapse_is_for_good() {
    let _alone = alone();
    let testbed = Testbed::with_volume(TARN);
    let (steward, zombie) = (testbed.mount(), testbed.mount());
    fs::write(zombie.join("file"), [b's'; 4096]).unwrap();
    let old = open_to_write(&zombie, "file").unwrap();
    lapse(&testbed, &steward, &zombie, || old.write_all_at(&[b'l'; 4096], 0));
    assert_eq!(zombie.run("cat file 2>/dev/null || echo refused"), "refused");
    assert_eio(fs::read(zombie.join("file")));
    drop(old);
    assert_eq!(zombie.run("cat file 2>/dev/null || echo refused"), "refused");
    assert_eio(fs::write(zombie.join("new"), "new"));
    rejoin(&testbed, &zombie);
    assert!(zombie.run("cat file").as_bytes() == [b's'; 4096], "the lost write shows");
}

#[test]
fn the_command_ends_one_lapse_and_only_for_root_or_the_owner() {
    let _alone = alone();
    let testbed = Testbed::with_volume(TARN);
    let (steward, zombie) = (testbed.mount(), testbed.mount());
    let rejoin = || rejoin(&testbed, &zombie);
    let shows_lapse = || succeed(testbed.tarn().args(["status", VOLUME])).contains("LAPSED");
    // The binary may be where no other user can run it.
    let copy = testbed.scratch().join("tarn");
    fs::copy(TARN, &copy).unwrap();
    for round in ["first", "second"] {
        assert!(rejoin().contains("has not lapsed"));
        let mut log = File::options().append(true).create(true).open(zombie.join(round)).unwrap();
        log.write_all(b"before ").and_then(|()| log.sync_all()).unwrap();
        lapse(&testbed, &steward, &zombie, || Ok(()));
        wait_until("the status shows the lapse", shows_lapse);

        let mut stranger = Command::new(&copy);
        let refusal = stranger.uid(1000).arg("rejoin").arg(zombie.path()).output().unwrap();
        assert!(String::from_utf8_lossy(&refusal.stderr).contains("the user who mounted"));
        assert!(!refusal.status.success());
        assert_eio(log.write_all(b"refused "));
        assert_eio(fs::create_dir(zombie.join("refused")));

        assert!(rejoin().contains("writes again"));
        log.write_all(b"after").and_then(|()| close(log)).unwrap();
        assert_eq!(fs::read_to_string(steward.join(round)).unwrap(), "before after");
        wait_until("the status shows no lapse", || !shows_lapse());
    }
    zombie.unmount();
    succeed(testbed.tarn().args(["fsck", VOLUME, "--data"]));
}

/// A new open of a file that has a writer reads around the page cache, so it proves nothing of it.
#[test]
fn the_page_cache_keeps_no_lost_write() {
    let _alone = alone();
    let testbed = Testbed::with_volume(TARN);
    let (steward, zombie) = (testbed.mount(), testbed.mount());
    let saved = [b's'; 4096];
    let [held, closed] = ["held", "closed"].map(|name| {
        fs::write(zombie.join(name), saved).unwrap();
        // This open drops the pages, and its close shows that it has. Later ones keep them.
        close(open_to_write(&zombie, name).unwrap()).unwrap();
        open_to_write(&zombie, name).unwrap()
    });
    lapse(&testbed, &steward, &zombie, || {
        [&held, &closed].iter().try_for_each(|file| file.write_all_at(&[b'l'; 4096], 0))
    });

    assert_eio(held.read_at(&mut [0; 4096], 0));
    assert_eio(close(closed));
    rejoin(&testbed, &zombie);
    // Long enough for the file to be released, and to count as quiet again.
    thread::sleep(Duration::from_millis(1500));
    assert!(fs::read(zombie.join("closed")).unwrap() == saved, "the lost write shows later");
}

#[test]
fn new_descriptors_work_and_old_ones_only_if_they_have_lost_nothing() {
    let _alone = alone();
    let testbed = Testbed::with_volume(TARN);
    let (steward, zombie) = (testbed.mount(), testbed.mount_with(|it| it.arg("--rejoin")));
    for round in ["first", "second"] {
        let saved = [b's'; 8192];
        for name in ["dirty", "clean"] {
            fs::write(zombie.join(name), saved).unwrap();
        }
        let [dirty, clean] = ["dirty", "clean"].map(|name| open_to_write(&zombie, name).unwrap());
        let [reader, directory] = ["dirty", "."].map(|name| File::open(zombie.join(name)).unwrap());
        lapse(&testbed, &steward, &zombie, || dirty.write_all_at(&[b'l'; 4096], 0));

        assert_eio(fs::write(zombie.join(round), round));
        assert!(rejoin(&testbed, &zombie).contains("\"dirty\""));
        fs::write(zombie.join(round), round).unwrap();
        assert_eq!(fs::read_to_string(steward.join(round)).unwrap(), round);
        assert_eq!(zombie.run("cat dirty 2>/dev/null || echo refused"), "refused");
        assert_eio(fs::read(zombie.join("dirty")));
        for old in [&dirty, &reader, &directory] {
            assert_eio(old.sync_all());
            assert_eio(old.sync_all());
        }
        clean.sync_all().unwrap();
        clean.write_all_at(b"late", 8192).unwrap();
        assert_eio(open_to_write(&zombie, "dirty"));
        assert_eio(fs::rename(zombie.join("dirty"), zombie.join(round)));
        assert_eio(close(dirty));
        close(clean).unwrap();

        // The kernel releases a file some time after it is closed. The reader keeps it known.
        wait_until("it has rejoined", || open_to_write(&zombie, "dirty").is_ok());
        assert!(zombie.run("cat dirty").as_bytes() == saved, "the lost write shows");
        let new = open_to_write(&zombie, "dirty").unwrap();
        new.write_all_at(b"new", 8192).unwrap();
        close(new).unwrap();
        assert!(fs::read(steward.join("dirty")).unwrap() == [&saved[..], b"new"].concat());
        assert!(fs::read(steward.join("clean")).unwrap() == [&saved[..], b"late"].concat());
    }
    zombie.unmount();
    succeed(testbed.tarn().args(["fsck", VOLUME, "--data"]));
}

/// Each call is the first on its file.
#[test]
fn a_descriptor_that_has_lost_nothing_works_for_every_call() {
    let _alone = alone();
    let testbed = Testbed::with_volume(TARN);
    let (steward, zombie) = (testbed.mount(), testbed.mount_with(|it| it.arg("--rejoin")));
    let mut program = zombie.spawn(
        r#"python3 -uc '
import fcntl, mmap, os, time
calls = [
    lambda file: os.pread(file, 9, 0),
    lambda file: os.lseek(file, 0, os.SEEK_HOLE),
    lambda file: os.copy_file_range(file, os.open("copy", os.O_WRONLY | os.O_CREAT), 5, 0),
    lambda file: os.sendfile(os.pipe()[1], file, 0, 5),
    lambda file: mmap.mmap(file, 0, prot=mmap.PROT_READ)[0],
    lambda file: os.ftruncate(file, 2),
    lambda file: os.posix_fallocate(file, 0, 9),
    lambda file: os.fchmod(file, 0o600),
    lambda file: os.setxattr(file, "user.tag", b"x"),
    lambda file: (fcntl.flock(file, fcntl.LOCK_EX), fcntl.flock(file, fcntl.LOCK_UN)),
]
files = [os.open(str(name), os.O_RDWR | os.O_CREAT) for name in range(len(calls))]
for file in files:
    os.write(file, b"saved"), os.fsync(file)
print("open")
while not os.path.exists("go"):
    time.sleep(0.1)
for call, file in zip(calls, files):
    call(file), os.close(file)
print("done")' 2>&1"#,
    );
    assert_eq!(program.line().unwrap(), "open");
    lapse(&testbed, &steward, &zombie, || Ok(()));
    fs::write(zombie.join("go"), "").unwrap();
    assert_eq!(program.line().unwrap(), "done");
}

#[test]
fn a_lost_lock_is_not_mistaken_for_a_held_one() {
    let _alone = alone();
    let testbed = Testbed::with_volume(TARN);
    let (steward, zombie) = (testbed.mount(), testbed.mount_with(|it| it.arg("--rejoin")));
    fs::write(zombie.join("file"), "").unwrap();
    let holder = File::open(zombie.join("file")).unwrap();
    holder.lock().unwrap();
    lapse(&testbed, &steward, &zombie, || Ok(()));

    let rival = File::open(steward.join("file")).unwrap();
    rival.try_lock().unwrap();
    assert_eio(open_to_write(&zombie, "file"));
    assert!(testbed.vitals(&zombie)["lapse"].to_string().contains("the lock that it lost"));
    assert_eio(holder.unlock());
    let newcomer = open_to_write(&zombie, "file").unwrap();
    assert!(matches!(newcomer.try_lock(), Err(TryLockError::WouldBlock)));
    rival.unlock().unwrap();
    newcomer.try_lock().unwrap();
}

/// A lone mount's rename has no second copy.
#[test]
fn a_lost_rename_needs_the_command_and_no_fsync_vouches_for_it() {
    let _alone = alone();
    let testbed = Testbed::with_volume(TARN);
    let zombie = testbed.mount_with(|it| it.arg("--rejoin"));
    let before = testbed.vitals(&zombie)["writer"].as_u64();
    fs::write(zombie.join("draft"), "text").unwrap();
    fs::rename(zombie.join("draft"), zombie.join("final")).unwrap();
    zombie.signal(Signal::STOP);
    let newcomer = testbed.mount();
    // The mount may have stored the rename by itself before it was paused.
    let is_stored = newcomer.join("final").exists();
    zombie.signal(Signal::CONT);
    wait_until("the zombie is back", || {
        let now = testbed.vitals(&zombie);
        (is_stored || now["writer"].as_u64() > before) && now["is_served"] == true
    });
    assert_eq!(fs::create_dir(zombie.join("unasked")).is_ok(), is_stored);
    assert_eq!(testbed.vitals(&zombie)["lapse"].to_string().contains("tarn rejoin"), !is_stored);
    let said = rejoin(&testbed, &zombie);
    assert_eq!(said.contains("\"draft\"") && said.contains("\"final\""), !is_stored, "{said}");
    assert_eq!(File::open(zombie.path()).unwrap().sync_all().is_ok(), is_stored);
    assert_eq!(newcomer.join("final").exists(), is_stored);
    File::open(zombie.path()).unwrap().sync_all().unwrap();
}
