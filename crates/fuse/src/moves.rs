//! Directories that another mount has given a new parent.
//!
//! The kernel allows a directory one name, and keeps it long after it has expired. To move it, a
//! lookup needs the mount's rename lock and the old parent's. If either is taken, even by the
//! caller's own `rename`, the call starts again once and then fails with ESTALE. So we remember
//! where the kernel has each directory, and have it drop the old name before it learns the new.

use std::collections::HashMap;
use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use tarn_format::{Ino, Kind};
use tarn_fs::{RenameMode, Stat};
use tokio::time::timeout;

use crate::notifier::Notifier;
use crate::place::Place;

/// A drop needs the old parent's lock, which the very request that waits for it may be holding.
const PATIENCE: Duration = Duration::from_millis(50);
/// By then the call that needed the drop is over.
const DROP_TIME_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Moves {
    notifier: Arc<Notifier>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    places: HashMap<Ino, Place>,
    directories: HashMap<Place, Ino>,
    drops: Vec<Dropping>,
}

struct Dropping {
    directory: Ino,
    old_parent: Ino,
    done: Shared<BoxFuture<'static, ()>>,
}

impl Moves {
    pub(crate) fn new(notifier: Arc<Notifier>) -> Self {
        Self { notifier, known: Mutex::default() }
    }

    /// Makes way for a reply that says what is at `place`.
    pub(crate) async fn name(&self, place: &Place, stat: &Stat) {
        if stat.attributes.kind != Kind::Directory {
            return;
        }
        let old = self.known.lock().put(stat.ino, place.clone());
        if let Some(old) = old.filter(|old| old.directory != place.directory) {
            let (notifier, old_parent) = (self.notifier.clone(), old.directory);
            let dropped = async move { notifier.drop_name(old_parent, &old.name).await };
            let done = tokio::spawn(timeout(DROP_TIME_MAX, dropped)).map(drop).boxed().shared();
            self.known.lock().drops.push(Dropping { directory: stat.ino, old_parent, done });
        }
        self.wait_for(|dropping| dropping.directory == stat.ino).await;
    }

    /// Holds a call back while a name is being dropped from `directory`, whose lock it might take.
    pub(crate) async fn give_way_in(&self, directory: Ino) {
        self.wait_for(|dropping| dropping.old_parent == directory).await;
    }

    /// Follows a rename on this mount, which the kernel applies to its own names.
    pub(crate) fn renamed(&self, from: Place, to: Place, mode: RenameMode) {
        let mut known = self.known.lock();
        let [source, target] = [&from, &to].map(|place| known.directories.get(place).copied());
        if let Some(source) = source {
            known.put(source, to);
        }
        if let (Some(target), RenameMode::Exchange) = (target, mode) {
            known.put(target, from);
        }
    }

    /// The directory that the kernel has at `place`, whatever is there now.
    pub(crate) fn directory_at(&self, place: &Place) -> Option<Ino> {
        self.known.lock().directories.get(place).copied()
    }

    /// Where the kernel has `directory`, its parent and so on, as far as that is known.
    pub(crate) fn places_of(&self, directory: Ino) -> Vec<Place> {
        let known = self.known.lock();
        let places = successors(known.places.get(&directory), |it| known.places.get(&it.directory));
        // Places that are out of date can make a loop.
        places.take(known.places.len()).cloned().collect()
    }

    pub(crate) fn forget(&self, ino: Ino) {
        self.known.lock().take(ino);
    }

    /// Frees the room of the directories that have been forgotten.
    pub(crate) fn shrink(&self) {
        let mut known = self.known.lock();
        known.places.shrink_to_fit();
        known.directories.shrink_to_fit();
    }

    async fn wait_for(&self, is_awaited: impl Fn(&&Dropping) -> bool) {
        let awaited: Vec<_> = {
            let drops = &mut self.known.lock().drops;
            drops.retain(|dropping| dropping.done.clone().now_or_never().is_none());
            drops.iter().filter(is_awaited).map(|dropping| dropping.done.clone()).collect()
        };
        if !awaited.is_empty() {
            let _ = timeout(PATIENCE, join_all(awaited)).await;
        }
    }
}

impl Known {
    /// Returns where the directory was. Whichever had the new place no longer has any.
    fn put(&mut self, directory: Ino, place: Place) -> Option<Place> {
        if self.places.get(&directory) == Some(&place) {
            return Some(place);
        }
        let old = self.take(directory);
        if let Some(displaced) = self.directories.insert(place.clone(), directory) {
            self.places.remove(&displaced);
        }
        self.places.insert(directory, place);
        old
    }

    fn take(&mut self, directory: Ino) -> Option<Place> {
        self.places.remove(&directory).inspect(|place| _ = self.directories.remove(place))
    }
}
