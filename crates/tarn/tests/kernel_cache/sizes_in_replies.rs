//! The kernel has a SETATTR's size before it takes that reply. It would take a larger one for an extension, and
//! Linux 7.3 then zeros the pages at both ends in place, where a pipe may have them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, fchown};
use std::path::Path;
use std::thread::{self, sleep};
use std::time::Duration;

use rustix::fs::{Advice, AtFlags, Mode, OFlags, StatxFlags, fadvise, open, sendfile, statx};
use rustix::param::page_size;
use tarn_testbed::{Testbed, wait_until};

use crate::{TARN, amid, mount_with_shim};

const SMALL: usize = 3_000;
const LARGE: usize = 184_000;
/// The length of the reply to a SETATTR.
const ATTRIBUTES: usize = 104;
/// Long enough for a commit to be seen, and too short for the daemon to give up on its alert.
const MOMENT: Duration = Duration::from_millis(50);

#[test]
fn a_lookup_does_not_lower_the_size_before_a_late_reply() {
    shrink_and_grow(|path, _| _ = open(path, OFlags::PATH, Mode::empty()).unwrap());
}

#[test]
fn nor_does_a_page_that_comes_back_short() {
    shrink_and_grow(|_, file| _ = send(file, 0, 1));
}

/// The file shrinks and grows again while a SETATTR's reply is on its way. In between, a program has a `look` at it.
fn shrink_and_grow(look: fn(&Path, &File)) {
    let testbed = Testbed::with_volume(TARN);
    let (mounts, large) = (testbed.mounts::<2>(), vec![7; LARGE]);
    fs::write(mounts[0].join("file"), &large).unwrap();
    let [shrunk, grown] =
        mounts.each_ref().map(|it| File::options().write(true).open(it.join("file")).unwrap());
    let here = mount_with_shim(&testbed, "hold_by_length.c", |mount| {
        mount.env("HOLD_DIRECTORY", testbed.scratch())
    });
    let file = File::open(here.join("file")).unwrap();
    fadvise(&file, 0, None, Advice::Random).unwrap();
    let trigger = |length: usize| testbed.scratch().join(format!("hold-{length}"));
    let release = |length| fs::remove_file(testbed.scratch().join(format!("held-{length}")));
    let last_page = LARGE / page_size() * page_size();
    let (kept, sent) = thread::scope(|scope| {
        fs::write(trigger(ATTRIBUTES), "").unwrap();
        scope.spawn(|| fchown(&file, None, None).unwrap());
        wait_until("the reply is held", || !trigger(ATTRIBUTES).exists());
        scope.spawn(|| shrunk.set_len(SMALL as u64).and_then(|()| shrunk.sync_all()).unwrap());
        sleep(MOMENT);
        look(&here.join("file"), &file);
        let kept =
            statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE);
        scope.spawn(|| grown.write_all_at(&large, 0).and_then(|()| grown.sync_all()).unwrap());
        sleep(2 * MOMENT);
        // If the kernel sets out to zero pages, it waits at the first, and the last is sent meanwhile.
        fs::write(trigger(page_size()), "").unwrap();
        scope.spawn(|| send(&file, 0, 1));
        sleep(MOMENT);
        release(ATTRIBUTES).unwrap();
        sleep(MOMENT);
        let sent = send(&file, last_page, LARGE - last_page);
        let _ = fs::remove_file(trigger(page_size())).or_else(|_| release(page_size()));
        (kept.unwrap().stx_size, sent)
    });
    assert_no_zeros(sent);
    assert_eq!(kept, LARGE as u64, "the reply found another size than its own");
}

/// The thread that raises the size can be held up before it has done so, as well as after.
#[test]
fn the_reply_waits_for_a_size_that_is_slow_to_rise() {
    let testbed = Testbed::with_volume(TARN);
    let (elsewhere, added) = (testbed.mount(), vec![7; 10_000]);
    let here = mount_with_shim(&testbed, "slow_raising.c", |mount| mount);
    for name in (0..200).map(|round| round.to_string()) {
        fs::write(elsewhere.join(&name), [7; SMALL]).unwrap();
        let written = File::options().write(true).open(elsewhere.join(&name)).unwrap();
        let file = File::open(here.join(&name)).unwrap();
        let check = || {
            send(&file, 0, 1);
            assert_no_zeros(send(&file, SMALL, added.len()));
        };
        let touch = || fchown(&file, None, None).unwrap();
        let grow = || written.write_all_at(&added, SMALL as u64).and_then(|()| written.sync_all());
        amid(touch, || amid(check, || grow().unwrap()));
    }
}

/// Returns a pipe that has the file's own pages. A file that has shrunk may give an error, and so none.
fn send(file: &File, offset: usize, length: usize) -> io::PipeReader {
    let (reader, pipe) = io::pipe().unwrap();
    let _ = sendfile(&pipe, file, Some(&mut (offset as u64)), length);
    reader
}

fn assert_no_zeros(mut sent: io::PipeReader) {
    let mut bytes = Vec::new();
    sent.read_to_end(&mut bytes).unwrap();
    assert!(!bytes.contains(&0), "zeros among {} bytes", bytes.len());
}
