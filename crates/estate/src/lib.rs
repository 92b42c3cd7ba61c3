//! The state that a mount's daemon leaves to the next one, its *heir*.
//!
//! The *estate* is a map in shared memory, which outlasts the process. Each part of the daemon records there what an heir
//! could not find out again, and does so before anybody else can rely on it. That takes no system call. Two builds share
//! the values, so those are in the tagged encoding, and follow its rules.

mod log;
mod section;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use minicbor::encode::write::Cursor;
use minicbor::{Decode, Encode};
use parking_lot::{Mutex, ReentrantMutex, ReentrantMutexGuard};

use self::log::Log;
pub use self::section::{Id, Section};

/// One mount's estate. Until [`Self::begin`] it is not *kept*, and recording in it does nothing.
#[derive(Clone, Default)]
pub struct Estate(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Rises whenever the keeping begins or stops, so it is odd while the estate is kept.
    turns: AtomicU64,
    keeping: ReentrantMutex<RefCell<Keeping>>,
    /// What the last daemon left, by section, until it is taken.
    inheritance: Option<Mutex<BTreeMap<u8, Encoded>>>,
}

type Encoded = BTreeMap<Id, Vec<u8>>;

#[derive(Default)]
struct Keeping {
    log: Option<Log>,
    /// How many [`Together`]s there are.
    depth: usize,
}

/// While this lasts, a kill leaves none of what its thread records, and other threads wait to record.
#[must_use]
pub struct Together<'a>(ReentrantMutexGuard<'a, RefCell<Keeping>>);

/// Removes an entry when it is dropped. The default stands for none.
#[derive(Default)]
pub struct Entry(Option<(Estate, u64, Section, Id)>);

/// An entry that this build cannot decode.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the last daemon has left state that this build cannot read ({0:?})")]
pub struct Unreadable(Section);

impl Estate {
    /// Takes over the [file](Self::file) of a daemon that has ended, and keeps the estate there.
    pub fn inherit(file: File) -> io::Result<Self> {
        let (mut log, mut inheritance) = (Log::open(file)?, BTreeMap::<_, Encoded>::new());
        for ((section, id), value) in log.entries() {
            inheritance.entry(section).or_default().insert(id, value.to_vec());
        }
        let keeping = RefCell::new(Keeping { log: Some(log), depth: 0 }).into();
        Ok(Self(Arc::new(Shared {
            turns: 1.into(),
            keeping,
            inheritance: Some(inheritance.into()),
        })))
    }

    /// Whether this process is an heir.
    pub fn is_inherited(&self) -> bool {
        self.0.inheritance.is_some()
    }

    /// What the last daemon left in `section`, in order. It is given out once, and stays in the estate.
    pub fn take<T: for<'a> Decode<'a, ()>>(
        &self,
        section: Section,
    ) -> Result<BTreeMap<Id, T>, Unreadable> {
        let left = self.0.inheritance.as_ref().and_then(|it| it.lock().remove(&(section as u8)));
        let decode = |(id, value): (Id, Vec<u8>)| Some((id, minicbor::decode(&value).ok()?));
        left.into_iter().flatten().map(decode).collect::<Option<_>>().ok_or(Unreadable(section))
    }

    /// The same, for a section that has at most one entry.
    pub fn take_one<T: for<'a> Decode<'a, ()>>(
        &self,
        section: Section,
    ) -> Result<Option<T>, Unreadable> {
        Ok(self.take(section)?.into_values().next())
    }

    /// The same, which leaves it to be taken.
    pub fn peek_one<T: for<'a> Decode<'a, ()>>(&self, section: Section) -> Option<T> {
        let left = self.0.inheritance.as_ref()?.lock();
        minicbor::decode(left.get(&(section as u8))?.values().next()?).ok()
    }

    /// One entry of those that are still to be taken.
    pub fn peek<T: for<'a> Decode<'a, ()>>(
        &self,
        section: Section,
        id: impl Into<Id>,
    ) -> Option<T> {
        let (left, id) = (self.0.inheritance.as_ref()?.lock(), id.into());
        minicbor::decode(left.get(&(section as u8))?.get(&id)?).ok()
    }

    /// The ids of what is still to be taken in `section`.
    pub fn peek_ids(&self, section: Section) -> Vec<Id> {
        let left = self.0.inheritance.as_ref().map(Mutex::lock);
        let entries = left.as_ref().and_then(|left| left.get(&(section as u8)));
        entries.into_iter().flatten().map(|(id, _)| *id).collect()
    }

    /// Begins to keep it, if it is not kept yet. Every part must then record all that it has.
    pub fn begin(&self) -> io::Result<()> {
        let keeping = self.0.keeping.lock();
        if !self.is_kept() {
            keeping.borrow_mut().log = Some(Log::new()?);
            self.0.turns.fetch_add(1, SeqCst);
        }
        Ok(())
    }

    /// Stops keeping it, and leaves its file as it is.
    pub fn stop(&self) {
        let keeping = self.0.keeping.lock();
        if keeping.borrow_mut().log.take().is_some() {
            self.0.turns.fetch_add(1, SeqCst);
        }
    }

    /// Whether recording does anything.
    pub fn is_kept(&self) -> bool {
        self.0.turns.load(SeqCst) % 2 == 1
    }

    /// How much it can hold, if it is kept. Whatever an heir can do without must take only a share of that.
    pub fn room_bytes(&self) -> Option<usize> {
        self.0.keeping.lock().borrow().log.as_ref().map(Log::room_bytes)
    }

    /// What an heir needs. It fails unless all that has been recorded is there.
    pub fn file(&self) -> io::Result<File> {
        let keeping = self.0.keeping.lock();
        let log = &keeping.borrow().log;
        let log = log.as_ref().filter(|log| log.is_whole());
        log.ok_or_else(|| io::Error::other("the daemon has too much state"))?.file.try_clone()
    }

    /// Makes several changes as one. Take no lock meanwhile under which anything is recorded.
    pub fn together(&self) -> Option<Together<'_>> {
        let keeping = self.is_kept().then(|| self.0.keeping.lock())?;
        keeping.borrow_mut().depth += 1;
        Some(Together(keeping))
    }

    /// Adds or replaces an entry. `value` is called only if the estate is kept.
    pub fn put<T: Encode<()>>(
        &self,
        section: Section,
        id: impl Into<Id>,
        value: impl FnOnce() -> T,
    ) {
        let Some(value) = self.is_kept().then(value) else { return };
        self.with_log(|log| {
            log.append((section as u8, id.into()), |room| {
                let mut room = Cursor::new(room);
                minicbor::encode(&value, &mut room).ok().map(|()| room.position())
            })
        });
    }

    /// Removes an entry, if there is one.
    pub fn remove(&self, section: Section, id: impl Into<Id>) {
        self.with_log(|log| log.append((section as u8, id.into()), |_| Some(0)));
    }

    /// Like [`Self::put`], for an entry that goes with whatever holds the result. Nothing else may hold one for it.
    pub fn hold<T: Encode<()>>(
        &self,
        section: Section,
        id: impl Into<Id> + Copy,
        value: impl FnOnce() -> T,
    ) -> Entry {
        // In this order, an entry that the beginning of the keeping overtakes counts as missing.
        let entry = self.adopt(section, id);
        self.put(section, id, value);
        entry
    }

    /// The same, for an entry that is there already.
    pub fn adopt(&self, section: Section, id: impl Into<Id>) -> Entry {
        let turns = self.0.turns.load(SeqCst);
        Entry((turns % 2 == 1).then(|| (self.clone(), turns, section, id.into())))
    }

    /// Gives back the memory of the entries that have been replaced or removed.
    pub fn shrink(&self) {
        self.with_log(|log| _ = log.is_whole().then(|| log.compact()));
    }

    fn with_log(&self, change: impl FnOnce(&mut Log)) {
        if let Some(together) = self.together() {
            together.0.borrow_mut().log.as_mut().map(change);
        }
    }
}

impl Drop for Together<'_> {
    fn drop(&mut self) {
        let Keeping { log, depth } = &mut *self.0.borrow_mut();
        *depth -= 1;
        log.iter_mut().filter(|_| *depth == 0).for_each(Log::publish);
    }
}

impl Entry {
    /// False if it was made while the estate was not kept, or the keeping has stopped since.
    pub fn is_kept(&self) -> bool {
        self.0.as_ref().is_some_and(|(estate, turns, ..)| estate.0.turns.load(SeqCst) == *turns)
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        if let Some((estate, _, section, id)) = self.0.as_ref().filter(|_| self.is_kept()) {
            estate.remove(*section, *id);
        }
    }
}

impl From<Unreadable> for io::Error {
    fn from(error: Unreadable) -> Self {
        Self::other(error)
    }
}
