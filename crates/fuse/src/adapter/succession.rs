//! Leaving the kernel's nodes and handles to an heir, and taking over a predecessor's.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use minicbor::{Decode, Encode};
use tarn_estate::{Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_fs::Handle;

use super::Adapter;
use crate::kernel_cache::KernelCache;
use crate::open_files::{FileRecord, OpenFile};

/// Why a handle has failed for good, when its daemon was killed.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub(crate) enum Failure {
    /// It has lost writes, to a file on which somebody had a lock.
    #[n(0)] LostWrites,
    /// It has a lock on a file that a process which has lost writes had locked too. What that process has put there, such
    /// as the index of a database's log, may tell of those writes. So only a program that starts afresh may trust it.
    #[n(1)] LostLock,
    /// It has lost writes to any other file, which others may therefore go on to lock.
    #[n(2)] UnlockedLoss,
}

/// What a dispatcher must know of a predecessor's handles.
#[derive(Default)]
pub(crate) struct Inherited {
    /// The id of the request that each was given to.
    pub(crate) openings: BTreeMap<Id, u64>,
    pub(crate) failures: BTreeMap<(Ino, Handle), Failure>,
    /// Those whose open had not ended, or whose release had begun.
    pub(crate) abandoned: Vec<Handle>,
}

impl Adapter {
    /// Records that the request `id` is about to be given `handle`.
    pub(crate) fn note_opened(&self, handle: Handle, id: u64) {
        let _opening = self.openings.entry(handle.0).insert(id);
        self.cache.filesystem.succession.estate().put(Section::Opening, handle.0, || id);
    }

    /// Records that the kernel has let go of `handle`.
    pub(crate) fn note_released(&self, handle: Handle) -> Handle {
        self.openings.remove(&handle.0);
        self.cache.filesystem.succession.estate().remove(Section::Opening, handle.0);
        handle
    }

    pub(crate) async fn bequeath(&self) {
        let Self {
            cache,
            listings,
            openings,
            replay,
            reads,
            locks,
            losers,
            // Their flags are in the files' records, and the kernel sends their waits again.
            sqlite: _,
            ioctls: _,
            // It records its sightings and second tries. Its moves are in the nodes' records, and a drain waits for its guards.
            namespace,
            // They are about staged writes.
            logs: _,
            writes: _,
            // They end with this daemon's read lease.
            tables: _,
            // They keep nothing from one call to the next.
            names: _,
            xattrs: _,
            handles: _,
            attributes: _,
            mappable: _,
        } = self;
        let KernelCache { filesystem, nodes, files, .. } = &**cache;
        filesystem.succession.bequeath();
        nodes.bequeath();
        replay.bequeath();
        files.bequeath();
        namespace.sightings.bequeath();
        namespace.second_tries.bequeath();
        locks.given_up.bequeath();
        losers.bequeath();
        reads.calls.bequeath();
        listings.bequeath().await;
        for opening in openings {
            filesystem.succession.estate().put(Section::Opening, *opening.key(), || *opening);
        }
    }

    pub(crate) fn inherit(&self) -> Result<Inherited, Unreadable> {
        let (succession, nodes) = (&self.cache.filesystem.succession, &self.cache.nodes);
        let (estate, handles) = (succession.estate(), BTreeSet::from_iter(succession.handles()));
        let files = estate.take::<FileRecord>(Section::File)?;
        nodes.inherit(|| {
            for (Id(number, _), record) in files {
                match handles.contains(&Handle(number)) {
                    true => self.reopen(Handle(number), record),
                    false => estate.remove(Section::File, number),
                }
            }
        })?;
        self.cache.files.inherit()?;
        self.reads.calls.inherit()?;
        self.namespace.sightings.inherit()?;
        self.namespace.second_tries.inherit()?;
        self.listings.inherit(&self.namespace)?;
        let openings = estate.take::<u64>(Section::Opening)?;
        openings.iter().for_each(|(Id(handle, _), id)| _ = self.openings.insert(*handle, *id));
        let (given, abandoned) =
            handles.into_iter().partition(|it| self.openings.contains_key(&it.0));
        let failures = self.find_failures(given)?;
        self.losers.inherit()?;
        self.locks.finish_inherited_unlocks()?;
        Ok(Inherited { openings, failures, abandoned })
    }

    fn reopen(&self, handle: Handle, record: FileRecord) {
        let KernelCache { filesystem, nodes, files, sentinel, .. } = &*self.cache;
        let (file, owners) = files.reopen(nodes, handle, record);
        nodes.note_held(file.ino);
        self.locks.inherit((handle, &file), owners);
        if file.access.reads {
            filesystem.handles.note_inherited_mappable(handle, nodes.may_be_mapped(file.ino));
            self.reads.note_inherited(file.ino);
        }
        if file.access.reads && !file.access.executes() {
            sentinel.guard(handle.0, file.ino.into());
            nodes.may_have_pages(file.ino).then(|| self.cache.kept_files.note_paged(file.ino));
        }
    }

    fn find_failures(
        &self,
        given: Vec<Handle>,
    ) -> Result<BTreeMap<(Ino, Handle), Failure>, Unreadable> {
        let KernelCache { filesystem, files, .. } = &*self.cache;
        let estate = filesystem.succession.estate();
        let open =
            Vec::from_iter(given.into_iter().filter_map(|it| Some((it, files.get(it).ok()?))));
        let mut earlier = estate.take::<Failure>(Section::Failure)?;
        let without_twins = files.inherit_twins()?;
        let (mut failures, mut losers) = (BTreeMap::new(), HashSet::new());
        let has_lock = |file: &OpenFile| {
            let holds = |(owner, _): &(u64, bool)| filesystem.locks.holds_lock(file.ino, *owner);
            file.lock_owners.lock().keys().any(holds)
        };
        let with_locks = Vec::from_iter(open.iter().filter(|(_, file)| has_lock(file)));
        let locked_files = BTreeSet::from_iter(with_locks.iter().map(|(_, file)| file.ino));
        for (handle, file) in &open {
            if file.access.can_store() && without_twins.contains(&file.ino) {
                filesystem.succession.fail(*handle);
            }
            let mut failure = earlier.remove(&handle.0.into());
            if filesystem.succession.has_failed(*handle) {
                losers.extend(failure.is_none().then(|| file.holders.lock().opener()));
                failure = Some(match failure {
                    None if !locked_files.contains(&file.ino) => Failure::UnlockedLoss,
                    None | Some(Failure::LostLock) => Failure::LostWrites,
                    Some(earlier) => earlier,
                });
            }
            failures.extend(failure.map(|failure| ((file.ino, *handle), failure)));
        }
        let locked = || with_locks.iter().filter(|(_, file)| file.access.writes);
        let of_losers = locked().filter(|(_, file)| losers.contains(&file.holders.lock().opener()));
        let suspects = BTreeSet::from_iter(of_losers.map(|(_, file)| file.ino));
        for (handle, file) in locked().filter(|(_, file)| suspects.contains(&file.ino)) {
            failures.entry((file.ino, *handle)).or_insert(Failure::LostLock);
        }
        let _whole = estate.together();
        earlier.into_keys().for_each(|released| estate.remove(Section::Failure, released));
        without_twins.into_iter().for_each(|ino| estate.remove(Section::MissingTwins, ino.0));
        failures.iter().for_each(|((_, handle), it)| estate.put(Section::Failure, handle.0, || it));
        Ok(failures)
    }
}
