//! A close by another thread commits every `write()` that had returned, and no part of any other.

use std::fs::{self, File, Permissions};
use std::io::{IoSlice, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc;
use std::time::Duration;
use std::{io, ptr, slice, thread};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous};
use rustix::mount::{UnmountFlags, unmount};
use tarn_testbed::{
    Mount, Signal, Testbed, run_script, unprivileged, wait_until, without_handles, without_tracing,
};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");

/// The flags that decide how a descriptor that only writes sends its bytes.
const DIRECTLY: i32 = 0;
const THROUGH_PAGES: i32 = libc::O_DSYNC;

fn create(mount: &Mount, name: &str, flags: i32) -> File {
    File::options().write(true).create_new(true).custom_flags(flags).open(mount.join(name)).unwrap()
}

#[test]
fn calls_that_cross_a_page() {
    race_closes_against(&vec![7; 10_007], 2_000, 1);
}

#[test]
fn calls_larger_than_a_request() {
    race_closes_against(&vec![7; 3 << 20], 20, 1);
}

/// The kernel also cuts a call wherever its buffer has to be paged in, so the pieces end anywhere.
#[test]
fn calls_from_untouched_memory() {
    const CALLS: usize = 200;
    const BYTES: usize = CALLS * 50_003;
    // SAFETY: a new mapping reads as zeros, and this one is never changed or unmapped.
    let untouched = unsafe {
        let start =
            mmap_anonymous(ptr::null_mut(), BYTES + 100, ProtFlags::READ, MapFlags::PRIVATE);
        slice::from_raw_parts(start.unwrap().cast::<u8>().add(100), BYTES)
    };
    race_closes_against(untouched, 1, CALLS);
}

/// Writes `bytes` `repeats` times over, in `calls` calls each time.
fn race_closes_against(bytes: &[u8], repeats: usize, calls: usize) {
    for (is_untraced, flags) in
        [false, true].into_iter().flat_map(|it| [(it, DIRECTLY), (it, THROUGH_PAGES)])
    {
        let testbed = Testbed::with_volume(TARN);
        let here = if is_untraced { testbed.mount_with(without_tracing) } else { testbed.mount() };
        race_closes([here, testbed.mount()], flags, bytes, repeats, calls);
    }
}

fn race_closes(
    [here, elsewhere]: [Mount; 2],
    flags: i32,
    bytes: &[u8],
    repeats: usize,
    calls: usize,
) {
    let file = create(&here, "file", flags);
    let call_bytes = bytes.len() / calls;
    let returned = AtomicU64::new(0);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for call in (0..repeats).flat_map(|_| bytes.chunks(call_bytes)) {
                assert_eq!((&file).write(call).unwrap(), call_bytes);
                returned.fetch_add(call_bytes as u64, SeqCst);
            }
        });
        while !writer.is_finished() {
            let owed = returned.load(SeqCst);
            drop(file.try_clone().unwrap());
            let committed = fs::metadata(elsewhere.join("file")).unwrap().len();
            assert_eq!(committed % call_bytes as u64, 0, "a call was split");
            assert!(committed >= owed, "{committed} bytes were committed, of {owed} written");
        }
    });
}

/// Through a descriptor that can also read, the kernel does not say where such a call ends.
#[test]
fn a_synchronous_call_is_committed_in_one_piece() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    let mut options = File::options();
    options.read(true).write(true).create(true).custom_flags(libc::O_DSYNC);
    let (mut file, bytes) = (options.open(here.join("file")).unwrap(), vec![7; 3 << 20]);
    let committed = || fs::metadata(elsewhere.join("file")).unwrap().len();
    let (mut ends, mut seen) = (vec![0], Vec::new());
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for (buffers, length) in [(1, 3 << 20), (1_000, 10), (200, 4_100)].repeat(10) {
                let written = file.write_vectored(&vec![IoSlice::new(&bytes[..length]); buffers]);
                ends.push(ends[ends.len() - 1] + written.unwrap() as u64);
                assert_eq!(Some(&committed()), ends.last());
            }
        });
        while !writer.is_finished() {
            seen.push(committed());
        }
    });
    assert!(seen.iter().all(|size| ends.contains(size)), "a call was split");
}

#[test]
fn a_call_that_stalls_half_way() {
    stall_half_way(DIRECTLY, 1 << 20);
}

#[test]
fn so_does_one_that_goes_through_the_pages() {
    stall_half_way(THROUGH_PAGES, 4096);
}

/// The call's buffer is a mapping of a file on a paused mount, and only its first piece is there.
fn stall_half_way(flags: i32, first_piece: usize) {
    let bytes = first_piece + 16_000;
    let testbed = Testbed::with_volume(TARN);
    let [elsewhere, slow, plain] = testbed.mounts();
    let [untraced, both] = testbed.mounts_without_tracing();
    let detached = testbed.mount_with(unprivileged);
    for (name, here) in
        [("plain", plain), ("untraced", untraced), ("detached", detached), ("both", both)]
    {
        let source = format!("{name}-source");
        fs::write(elsewhere.join(&source), vec![7; bytes]).unwrap();
        let source = File::open(slow.join(source)).unwrap();
        // SAFETY: the source is never changed, nor the mapping unmapped.
        let buffer = unsafe {
            let start = mmap(ptr::null_mut(), bytes, ProtFlags::READ, MapFlags::PRIVATE, source, 0);
            madvise(start.unwrap(), bytes, Advice::Random).unwrap();
            &slice::from_raw_parts(start.unwrap().cast::<u8>(), bytes)[100..]
        };
        assert!(buffer[..first_piece - 100].iter().all(|byte| *byte == 7));
        let file = create(&here, name, flags);
        if ["detached", "both"].contains(&name) {
            unmount(here.path(), UnmountFlags::DETACH).unwrap();
        }
        slow.signal(Signal::STOP);
        let committed_meanwhile = thread::scope(|scope| {
            scope.spawn(|| assert_eq!((&file).write(buffer).unwrap(), buffer.len()));
            wait_until("the call has begun", || file.metadata().unwrap().len() > 0);
            scope.spawn(|| drop(file.try_clone().unwrap()));
            thread::sleep(Duration::from_millis(300));
            let committed = fs::metadata(elsewhere.join(name)).map(|metadata| metadata.len());
            slow.signal(Signal::CONT);
            committed
        });
        assert_eq!(committed_meanwhile.unwrap(), 0, "{name}");
        assert!(fs::read(elsewhere.join(name)).unwrap() == buffer);
    }
}

/// However the writer then spends its time, the close ends and includes what it wrote.
#[test]
fn a_writer_that_has_moved_on() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    for pastime in ["sleeping", "computing", "writing to a full pipe"] {
        let file = File::create(here.join(pastime)).unwrap();
        let (reader, mut pipe) = io::pipe().unwrap();
        let (wrote, has_written) = mpsc::channel();
        let is_closed = AtomicBool::new(false);
        let size = thread::scope(|scope| {
            let writer = scope.spawn(|| {
                (&file).write_all(&[7; 1 << 20]).unwrap();
                wrote.send(()).unwrap();
                while !is_closed.load(SeqCst) {
                    match pastime {
                        "sleeping" => thread::park(),
                        "computing" => std::hint::spin_loop(),
                        _ => drop(pipe.write(&[0; 1 << 20])),
                    }
                }
            });
            has_written.recv().unwrap();
            drop(file.try_clone().unwrap());
            let size = fs::metadata(elsewhere.join(pastime)).map(|metadata| metadata.len());
            is_closed.store(true, SeqCst);
            writer.thread().unpark();
            drop(reader);
            size
        });
        assert_eq!(size.unwrap(), 1 << 20, "{pastime}");
    }
}

/// A daemon that may not trace the writer has no way into a mount that is out of the tree, so it ends
/// the writer's call where the commit cut it.
#[test]
fn on_a_detached_mount_a_commit_holds_what_the_calls_returned() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) =
        (testbed.mount_with(|it| without_tracing(unprivileged(it))), testbed.mount());
    let file = File::create(here.join("file")).unwrap();
    unmount(here.path(), UnmountFlags::DETACH).unwrap();
    let (mut ends, mut committed) = (vec![0], Vec::new());
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            while ends.len() < 2_000 {
                match (&file).write(&[7; 10_007]) {
                    Ok(length) => ends.push(ends[ends.len() - 1] + length as u64),
                    Err(error) => assert_eq!(error.kind(), io::ErrorKind::Interrupted),
                }
            }
        });
        while !writer.is_finished() {
            drop(file.try_clone().unwrap());
            committed.push(fs::metadata(elsewhere.join("file")).unwrap().len());
        }
    });
    assert!(committed.iter().all(|size| ends.contains(size)), "a call was split");
}

/// As when a container is stopped, which kills the sentinel too.
#[test]
fn a_daemon_can_be_killed_while_it_waits_for_a_call_of_its_own() {
    let testbed = Testbed::with_volume(TARN);
    let elsewhere = testbed.mount();
    // It must look the file up, which waits for the stopped mount. A call by number would end at once.
    let here = testbed.mount_with(|it| without_handles(without_tracing(it)));
    let mut file = File::create(here.join("file")).unwrap();
    file.write_all(b"x").unwrap();
    fs::set_permissions(elsewhere.join("file"), Permissions::from_mode(0o600)).unwrap();
    elsewhere.signal(Signal::STOP);
    let closer = thread::spawn(|| drop(file));
    let threads = format!("/proc/{}/task", here.pid());
    wait_until("the call has begun", || {
        let name = |thread: fs::DirEntry| fs::read_to_string(thread.path().join("comm")).ok();
        fs::read_dir(&threads).unwrap().flatten().filter_map(name).any(|it| it == "own-call\n")
    });
    let sentinel = fs::read_to_string(format!("{threads}/{}/children", here.pid())).unwrap();
    run_script(testbed.scratch(), &format!("kill -KILL {sentinel}"));
    here.crash();
    closer.join().unwrap();
}

#[test]
fn sigterm_saves_whole_calls() {
    let testbed = Testbed::with_volume(TARN);
    let here = testbed.mount();
    let mut file = File::create(here.join("file")).unwrap();
    let call = vec![7; (5 << 20) + 1];
    file.write_all(&call).unwrap();
    let calls = thread::scope(|scope| {
        let writer = scope.spawn(|| (1..).find(|_| file.write(&call).is_err()).unwrap());
        here.signal(Signal::TERM);
        writer.join().unwrap()
    });
    here.wait_for_exit();
    assert_eq!(
        fs::metadata(testbed.mount().join("file")).unwrap().len(),
        calls * call.len() as u64
    );
}

/// Its program is cut off, so it could never put back what it had truncated.
#[test]
fn sigterm_leaves_a_file_that_is_being_rewritten_as_it_was() {
    let testbed = Testbed::with_volume(TARN);
    let here = testbed.mount();
    here.run("echo old | tee emptied > begun");
    let [_emptied, mut begun] = ["emptied", "begun"].map(|it| File::create(here.join(it)).unwrap());
    begun.write_all(b"n").unwrap();
    here.signal(Signal::TERM);
    wait_until("writes fail", || begun.write(b"e").is_err());
    assert!(begun.sync_all().is_err());
    here.wait_for_exit();
    assert_eq!(testbed.mount().run("cat emptied begun"), "old\nold");
}
