//! Keeps the kernel from seeing one file under both names of a rename.
//!
//! It looks up the source and then the target. If another mount renames the file in between, it
//! finds the same inode twice, takes the names for hard links and reports success without telling
//! us. Two mounts would both win one rename. So a lookup fails with ESTALE, and its call starts
//! again, if the caller may be holding that inode under another name which is not a hard link.
//! A call starts again only once, so one that is known to be a rename gets a decoy instead.
//!
//! `trails` has what each thread has just found, and `common` what any thread might have.

mod common;
mod trails;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tarn_format::{Ino, Kind};
use tarn_fs::{RenameMode, Stat};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::common::Common;
use self::trails::Trails;
use crate::cache::Cache;
use crate::notifier::Notifier;
use crate::place::Place;
use crate::threads::Thread;

/// The look blocks while the caller's process is in `exec`, which may be waiting for us.
const LOOK_PATIENCE: Duration = Duration::from_secs(2);
/// The calls that make a name, which do not start again after ESTALE, and the commonest others.
const HARMLESS_CALLS: &[libc::c_long] = &[
    libc::SYS_bind,
    libc::SYS_linkat,
    libc::SYS_mkdirat,
    libc::SYS_mknodat,
    libc::SYS_newfstatat,
    libc::SYS_openat,
    libc::SYS_statx,
    libc::SYS_symlinkat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_link,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mkdir,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mknod,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_symlink,
];
const RENAMING_CALLS: &[libc::c_long] = &[
    libc::SYS_renameat2,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_renameat,
];

/// What to do with a lookup whose caller may be holding the same inode under another name.
pub(crate) enum Verdict {
    Answer,
    Refuse,
    /// Give the inode this number, which nothing has. The kernel then sends the RENAME, which
    /// goes by names alone.
    Disguise(Ino),
}

pub(crate) struct Sightings {
    decoys: AtomicU64,
    trails: Mutex<Trails>,
    common: Common,
    cache: Cache,
}

impl Sightings {
    pub(crate) fn new(notifier: Arc<Notifier>, cache: Cache) -> Self {
        Self {
            decoys: AtomicU64::new(u64::MAX),
            trails: Mutex::default(),
            common: Common::new(notifier, cache.clone()),
            cache,
        }
    }

    /// The other names under which `thread` may be holding what it has just found at `place`.
    pub(crate) fn other_names(&self, thread: Thread, place: &Place, found: &Stat) -> Vec<Place> {
        let is_directory = found.attributes.kind == Kind::Directory;
        let mut common = match thread.is_anonymous() || is_directory {
            true => self.common.places_of(found.ino),
            false => Vec::new(),
        };
        let trails = self.trails.lock();
        // The kernel itself refuses to find a directory under another parent during a rename.
        common.retain(|(other, number)| {
            other != place
                && (other.directory == place.directory || !is_directory)
                && !trails.has_restarted_since(thread, *number)
        });
        let common = common.into_iter().map(|(other, _)| other);
        common.chain(trails.other_name(thread, place, found.ino)).collect()
    }

    /// Judges a lookup that has `found` something in `directory` which is no longer at `stale`.
    pub(crate) async fn judge(
        &'static self,
        thread: Thread,
        directory: Ino,
        found: &Stat,
        stale: &[Place],
    ) -> Verdict {
        let numbers = || stale.iter().filter_map(|place| self.common.number_of(place, found.ino));
        if stale.is_empty() {
            return Verdict::Answer;
        }
        if thread.is_anonymous() {
            stale.iter().for_each(|place| self.common.retire(place, found.ino));
            // In the same directory, this very caller holds the lock that retiring waits for.
            for other in stale.iter().filter(|other| other.directory != directory) {
                self.common.give_way_in(other.directory).await;
            }
            return if numbers().count() == 0 { Verdict::Answer } else { Verdict::Refuse };
        }
        let (numbers, is_directory) =
            (numbers().collect(), found.attributes.kind == Kind::Directory);
        match timeout(LOOK_PATIENCE, spawn_blocking(move || thread.system_call())).await {
            Ok(Ok(Some(call))) if HARMLESS_CALLS.contains(&call) => Verdict::Answer,
            // A directory may only be on the way to the names, and would then be asked about.
            Ok(Ok(Some(call))) if RENAMING_CALLS.contains(&call) && !is_directory => {
                Verdict::Disguise(Ino(self.decoys.fetch_sub(1, Ordering::Relaxed)))
            }
            _ => {
                self.trails.lock().note_refusal(thread, directory, numbers);
                self.cache.changed_here(directory);
                Verdict::Refuse
            }
        }
    }

    /// Notes the answer to a lookup, which may be that there is no such name.
    pub(crate) fn note(&self, thread: Thread, place: Place, found: Option<Ino>) {
        match found {
            _ if !thread.is_anonymous() => self.trails.lock().note(thread, place, found),
            Some(ino) => self.common.note(place, ino),
            None => {}
        }
    }

    /// Notes a name that has been registered with the cache, and is about to be sent.
    pub(crate) fn note_cached(&self, place: Place, ino: Ino) {
        self.common.note(place, ino);
    }

    /// Notes a request for attributes, which cannot fall between the two lookups of a rename. It is
    /// also how a refused call starts again, so it waits until that would no longer be refused.
    pub(crate) async fn note_stat(&self, thread: Thread, ino: Ino) {
        self.trails.lock().interrupt(thread);
        self.common.give_way_in(ino).await;
    }

    /// Notes a request that has `directory` to itself, so that no rename there is between lookups.
    pub(crate) fn note_change_in(&self, directory: Ino) {
        self.common.note_lock_taken(directory);
    }

    /// Notes a RENAME. Returns the inodes that the kernel surely found under its names, and locked.
    pub(crate) fn note_rename(&self, thread: Thread, places: [&Place; 2]) -> [Option<Ino>; 2] {
        self.trails.lock().interrupt(thread);
        places.map(|place| match thread.is_anonymous() {
            true => self.common.take_only_one_at(place),
            false => self.trails.lock().found_at(thread, place),
        })
    }

    /// Notes that the kernel will drop a name, which a call on this mount has removed.
    pub(crate) fn note_removed(&self, place: &Place) {
        self.common.vacate(place);
    }

    /// Follows a rename on this mount, which the kernel applies to the names that it has cached.
    pub(crate) fn note_renamed(&self, from: &Place, to: &Place, mode: RenameMode) {
        let [sources, targets] = [from, to].map(|place| self.common.vacate(place));
        let exchanged = (mode == RenameMode::Exchange).then_some((from, targets));
        for (place, found) in [(to, sources)].into_iter().chain(exchanged) {
            if !found.is_empty() && self.cache.may_have(place) {
                found.into_iter().for_each(|ino| self.common.note(place.clone(), ino));
            }
        }
    }

    /// If so, its attributes must not be cached: asking for them is how a call shows its new start.
    pub(crate) fn is_refusing_in(&self, directory: Ino) -> bool {
        self.trails.lock().is_refusing_in(directory) || self.common.is_retiring_in(directory)
    }

    /// Forgets what no rename can be holding any more, for ever.
    pub(crate) async fn sweep(&'static self) {
        self.common.sweep().await;
    }
}
