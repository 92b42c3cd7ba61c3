//! Giving restored files the present time, in the order of their old times, so that builds notice them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, utimensat};
use tarn_format::{Ino, Time};

use crate::export::timespec;
use crate::guarded_path::path_of;
use crate::inode::Inode;
use crate::source::modified;

/// Programs that keep times in microseconds, or as floats, can tell these apart.
const TIME_STEP: Time = 1000;

/// For each of `times` a new one from `now` on, in the same order.
pub(crate) fn renewed(times: BTreeSet<Time>, now: Time) -> BTreeMap<Time, Time> {
    times.into_iter().zip((0..).map(|rank| now + rank * TIME_STEP)).collect()
}

pub(crate) fn set_modified(inode: &File, time: Time) -> io::Result<()> {
    let last_access = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
    let times = Timestamps { last_access, last_modification: timespec(time) };
    Ok(utimensat(CWD, path_of(inode), &times, AtFlags::empty())?)
}

/// Dates the files among `inodes` before they are copied, and gives the span of their times.
pub(super) fn renew(inodes: &mut BTreeMap<Ino, Inode>, now: Time) -> Range<Time> {
    let files = inodes.values_mut().filter(|it| it.is_file());
    let times = Vec::from_iter(files.flat_map(|it| &mut it.attributes).map(|it| &mut it.modified));
    let new = renewed(times.iter().map(|it| **it).collect(), now);
    times.into_iter().for_each(|it| *it = new[it]);
    now..now + new.len() as Time * TIME_STEP
}

/// Moves the time of a copy on from its `span` to `now`, past whatever was built while it was on its way. One that has been
/// saved to since keeps its own.
pub(super) fn advance(
    span: &Range<Time>,
    now: Time,
) -> impl FnMut(&File, &Metadata, &Path) -> io::Result<()> {
    move |file, found, _| match modified(found) {
        time if span.contains(&time) => set_modified(file, time - span.start + now),
        _ => Ok(()),
    }
}
