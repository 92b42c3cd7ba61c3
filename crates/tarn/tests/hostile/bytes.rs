//! Attacks with the contents of files: fragments, holes, sizes and uncommitted writes.

use std::fs::File;
use std::io::IoSlice;
use std::os::unix::fs::FileExt;
use std::ptr;

use rustix::fs::{
    FallocateFlags, OFlags, SeekFrom, copy_file_range, fallocate, fcntl_setfl, fstat, fsync,
    ftruncate, seek,
};
use rustix::io::{Errno, Result, pread, pwrite, write, writev};
use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync};

use crate::attacker::{
    Attacker, as_many_processes, attempt, attempt_or, hold, make_directory, noise, open, repeat,
};

const END: u64 = i64::MAX as u64;

fn punch(file: &File, offset: u64, length: u64) -> Result<()> {
    fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length)
}

/// Single bytes with holes between them, and then calls that each cover all of them.
pub(crate) fn a_file_in_fragments(attacker: &Attacker) {
    let file = open(&attacker.here, "fragments").unwrap();
    let count = repeat(attacker.up_to(70_000, 3_000_000), |index| pwrite(&file, b"x", index * 2));
    fsync(&file).unwrap();

    let elsewhere = open(&attacker.there, "fragments").unwrap();
    let mut bytes = vec![0; count as usize * 2 - 1];
    elsewhere.read_exact_at(&mut bytes, 0).unwrap();
    assert!(bytes.chunks(2).all(|pair| b"x\0".starts_with(pair)));
    assert_eq!(seek(&elsewhere, SeekFrom::Hole(0)), Ok(bytes.len() as u64));
    let copy = open(&attacker.there, "copy").unwrap();
    attempt(copy_file_range(&elsewhere, Some(&mut 0), &copy, None, bytes.len()));

    // Whether or not each is refused, it must not hold up the mount.
    attempt(punch(&elsewhere, 2, count / 4).and_then(|()| fsync(&elsewhere)));
    attempt(ftruncate(&file, count / 2).and_then(|()| fsync(&file)));
    attempt(pwrite(&elsewhere, &bytes[..count as usize / 3], 0).and_then(|_| fsync(&elsewhere)));
}

/// A punch stages no bytes, but each is remembered, and cuts a committed extent in two.
pub(crate) fn hole_punches(attacker: &Attacker) {
    let count = attacker.up_to(70_000, 2_000_000);
    let full = open(&attacker.here, "full").unwrap();
    full.write_all_at(&vec![b'x'; count as usize * 2], 0).unwrap();
    fsync(&full).unwrap();
    let punched = repeat(count, |index| punch(&full, index * 2 + 1, 1));
    if attempt(fsync(&full)).is_some() {
        let mut bytes = vec![0; punched as usize * 2];
        open(&attacker.there, "full").unwrap().read_exact_at(&mut bytes, 0).unwrap();
        assert!(bytes.chunks(2).all(|pair| pair == b"x\0"));
    }

    let empty = open(&attacker.there, "empty").unwrap();
    ftruncate(&empty, 1 << 40).unwrap();
    repeat(attacker.up_to(10_000, 15_000_000), |index| punch(&empty, index * 4096, 1));
    hold(empty);
}

pub(crate) fn sizes_and_offsets_at_the_limit(attacker: &Attacker) {
    let directory = make_directory(&attacker.here, "sizes").unwrap();
    // The kernel itself refuses a range that ends beyond the largest offset with EINVAL.
    let extreme = |outcome: Result<usize>| attempt_or(&[Errno::INVAL], outcome);
    for size in [(1 << 32) + 1, 1 << 44, 100 << 40, 1 << 62, END - 4096, END - 1, END] {
        let file = open(&directory, format!("truncated-{size}")).unwrap();
        write(&file, b"start").unwrap();
        attempt(ftruncate(&file, size));

        let file = open(&directory, format!("allocated-{size}")).unwrap();
        attempt(fallocate(&file, FallocateFlags::empty(), 0, size));
        attempt(fallocate(&file, FallocateFlags::ZERO_RANGE, 1, size - 1));
        attempt(fallocate(&file, FallocateFlags::KEEP_SIZE, size, size));
        attempt(punch(&file, 0, END));

        let name = format!("written-{size}");
        let file = open(&directory, &name).unwrap();
        if extreme(pwrite(&file, b"end", size - 3)).is_some() {
            fsync(&file).unwrap();
            let (elsewhere, mut end) =
                (open(&attacker.there, format!("sizes/{name}")).unwrap(), [0; 3]);
            assert_eq!((pread(&elsewhere, &mut end, size - 3), &end), (Ok(3), b"end"));
            assert_eq!(seek(&elsewhere, SeekFrom::Data(0)), Ok((size - 3) / 4096 * 4096));
            assert_eq!(seek(&elsewhere, SeekFrom::Hole(size - 1)), Ok(size));
            // Reading in order brings on read-ahead, which must stop at the end.
            for step in (1..=8).rev() {
                pread(&elsewhere, &mut vec![0; 1 << 20][..], size - (step << 20)).unwrap();
            }
        }
        extreme(pwrite(&file, b"beyond", size));
        let (mut from, mut to) = (size - 3, END - 2);
        let copy = open(&directory, format!("copied-{size}")).unwrap();
        let copied = copy_file_range(&file, Some(&mut from), copy, Some(&mut to), 100);
        attempt_or(&[Errno::INVAL, Errno::OVERFLOW], copied);
    }

    let mapped = open(&attacker.here, "mapped").unwrap();
    if attempt(ftruncate(&mapped, END)).is_some() {
        let (rights, last_page) = (ProtFlags::READ | ProtFlags::WRITE, (END & !0xffff) - 0x10000);
        // SAFETY: the mapping is new, lies within the file, and is used only here.
        unsafe {
            let page =
                mmap(ptr::null_mut(), 1, rights, MapFlags::SHARED, &mapped, last_page).unwrap();
            page.cast::<u8>().write(1);
            attempt(msync(page, 1, MsyncFlags::SYNC));
        }
    }
}

/// Each append fits when it is made, but not both once they are committed.
pub(crate) fn appends_that_together_pass_the_limit(attacker: &Attacker) {
    let appenders = attacker.mounts().map(|mount| open(mount, "appended").unwrap());
    attempt(ftruncate(&appenders[0], END - 4).and_then(|()| fsync(&appenders[0])));
    for file in &appenders {
        fcntl_setfl(file, OFlags::APPEND).unwrap();
        attempt_or(&[Errno::INVAL], write(file, b"abc"));
    }
    for file in &appenders {
        attempt(fsync(file));
        assert!(fstat(file).unwrap().st_size >= 0);
    }
}

/// Each file has too little to be worth uploading, but together they have more than fits.
pub(crate) fn unclosed_writes_to_many_files(attacker: &'static Attacker) {
    as_many_processes(attacker.up_to(20, 60), move |process| {
        let directory = make_directory(&attacker.here, &format!("unclosed-{process}")).unwrap();
        let bytes = noise(1000).repeat(63);
        repeat(attacker.up_to(100, 400), |index| {
            let file = open(&directory, format!("file-{index}"))?;
            write(&file, &bytes).map(|_| hold(file))
        });
    });
}

/// Each file stays below the number of stretches at which it would be committed.
pub(crate) fn unclosed_fragments_of_many_files(attacker: &'static Attacker) {
    as_many_processes(4, move |process| {
        for index in 0..attacker.up_to(3, 30) {
            let file = open(&attacker.there, format!("unclosed-{process}-{index}")).unwrap();
            let stretches = 0..attacker.up_to(5_000, 60_000);
            stretches.map_while(|index| attempt(pwrite(&file, b"x", index * 2))).for_each(drop);
            hold(file);
        }
    });
}

/// A `write` is never torn, so nothing of one can be committed until it ends.
pub(crate) fn enormous_calls(attacker: &Attacker) {
    let block = noise(1000).repeat(attacker.up_to(100, 2_000) as usize);
    let file = open(&attacker.here, "enormous").unwrap();
    let written = attempt(writev(&file, &[IoSlice::new(&block); 1024]));
    let appended = open(&attacker.there, "appended").unwrap();
    fcntl_setfl(&appended, OFlags::APPEND).unwrap();
    attempt(writev(&appended, &[IoSlice::new(&block); 1024]));
    fsync(&file).unwrap();
    let source = open(&attacker.there, "enormous").unwrap();
    assert_eq!(fstat(&source).unwrap().st_size as usize, written.unwrap_or(0));

    // At full size this asks for a terabyte. It is cut off again to spare the export's disk.
    let sparse = open(&attacker.here, "sparse").unwrap();
    pwrite(&sparse, b"end", 1 << 40).unwrap();
    let (copy, length) = (open(&attacker.here, "copy").unwrap(), attacker.up_to(1 << 28, 1 << 40));
    attempt(copy_file_range(&sparse, Some(&mut 0), &copy, None, length as usize));
    ftruncate(&copy, 1).unwrap();
    [appended, copy].into_iter().for_each(hold);
}
