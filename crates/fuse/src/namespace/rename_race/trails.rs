//! What each thread found under the last two names that it looked up.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use minicbor::bytes::{ByteSlice, ByteVec};
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::sharded::{Sharded, sharded};
use tarn_linux::threads::Thread;

use super::Prelude;

/// The trails of threads that have exited are purged whenever the number of trails has doubled, but
/// not below this number.
const PURGE_FLOOR: usize = 64;

/// A rename checks both parents, and then each directory that it moves.
const RENAME_CHECKS_MAX: u8 = 4;

pub(super) struct Trails {
    estate: Estate,
    trails: Sharded<Thread, Trail>,
    left_by_last_purge: AtomicUsize,
}

/// One thread's last two names. The kernel may look a name up twice in a row, which counts as once.
struct Trail {
    last: (Dentry, Option<Ino>),
    previous: Option<(Dentry, Option<Ino>)>,
    /// How many GETATTRs the thread has sent since. After any, its next lookup cannot be the second of a rename.
    checks: u8,
}

impl Trails {
    pub(super) fn new(estate: Estate) -> Self {
        Self { estate, trails: sharded(), left_by_last_purge: AtomicUsize::new(0) }
    }

    pub(super) fn bequeath(&self) {
        self.trails.iter().for_each(|trail| self.record(*trail.key(), &trail));
    }

    /// Any thread may be between the two lookups of a rename.
    pub(super) fn inherit(&self) -> Result<(), Unreadable> {
        let decode = |(directory, name, found): (u64, ByteVec, Option<Ino>)| {
            (Dentry { directory: NodeId(directory), name: name.into() }, found)
        };
        for (Id(thread, _), (last, previous)) in
            self.estate.take::<(_, Option<_>)>(Section::Sighting)?
        {
            let trail = Trail { last: decode(last), previous: previous.map(decode), checks: 0 };
            self.trails.insert(Thread(thread as u32), trail);
        }
        Ok(())
    }

    /// The steps through directories are not worth it.
    fn record(&self, thread: Thread, Trail { last, previous, checks: _ }: &Trail) {
        fn encode((dentry, found): &(Dentry, Option<Ino>)) -> (u64, &ByteSlice, Option<Ino>) {
            (dentry.directory.0, dentry.name[..].into(), *found)
        }
        if previous.iter().chain([last]).any(|(_, found)| found.is_some()) {
            let record = || (encode(last), previous.as_ref().map(encode));
            self.estate.put(Section::Sighting, u64::from(thread.0), record);
        }
    }

    /// The name that the thread looked up before this one, if it found `ino` there too.
    pub(super) fn other_name(&self, thread: Thread, dentry: &Dentry, ino: Ino) -> Option<Dentry> {
        let trail = self.trails.get(&thread).filter(|trail| trail.checks == 0)?;
        let (other, found) =
            if trail.last.0 == *dentry { trail.previous.as_ref()? } else { &trail.last };
        (*found == Some(ino)).then(|| other.clone())
    }

    pub(super) fn found_at(&self, thread: Thread, dentry: &Dentry) -> Option<Ino> {
        let Trail { last, previous, .. } = &*self.trails.get(&thread)?;
        [last].into_iter().chain(previous).find(|(at, _)| at == dentry)?.1
    }

    pub(super) fn last_found(&self, thread: Thread) -> [Option<Ino>; 2] {
        let found = |trail: &Trail| [trail.last.1, trail.previous.as_ref().and_then(|it| it.1)];
        self.trails.get(&thread).map(|trail| found(&trail)).unwrap_or_default()
    }

    pub(super) fn note(&self, thread: Thread, dentry: Dentry, found: Option<Ino>) {
        if let Some(mut trail) = self.trails.get_mut(&thread) {
            let last = std::mem::replace(&mut trail.last, (dentry, found));
            if std::mem::take(&mut trail.checks) > 0 {
                trail.previous = None;
            } else if last.0 != trail.last.0 {
                trail.previous = Some(last);
            }
            return self.record(thread, &trail);
        }
        let trail = Trail { last: (dentry, found), previous: None, checks: 0 };
        self.record(thread, &trail);
        self.trails.insert(thread, trail);
        if self.trails.len() >= PURGE_FLOOR.max(2 * self.left_by_last_purge.load(Relaxed)) {
            self.trails.retain(|thread, _| {
                let is_gone = thread.is_gone();
                is_gone.then(|| self.estate.remove(Section::Sighting, u64::from(thread.0)));
                !is_gone
            });
            self.left_by_last_purge.store(self.trails.len(), Relaxed);
        }
    }

    pub(super) fn note_rename(&self, thread: Thread) {
        self.trails.entry(thread).and_modify(|trail| trail.checks = RENAME_CHECKS_MAX);
    }

    pub(super) fn note_check(&self, thread: Thread, checked: NodeId) -> Option<Prelude> {
        let Trail { last, previous, checks } = &mut *self.trails.get_mut(&thread)?;
        *checks = checks.saturating_add(1);
        match (previous, last, *checks) {
            (Some((source, Some(_))), (target, None), 1) if source.directory == checked => {
                Some(Prelude::FileRename(target.clone()))
            }
            (Some(_), _, ..=RENAME_CHECKS_MAX) => Some(Prelude::Change),
            // A path's next step checks what the lookup has found, and not where.
            (None, (last, _), 1) if last.directory == checked => Some(Prelude::Change),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_heir_knows_what_a_rename_has_looked_up() {
        let [source, target] =
            [b"a", b"b"].map(|name| Dentry { directory: NodeId::ROOT, name: name.into() });
        let trails = Trails::new(Estate::default());
        trails.note(Thread(1), source.clone(), Some(Ino(7)));
        trails.estate.begin().unwrap();
        trails.bequeath();
        trails.note(Thread(2), source.clone(), Some(Ino(7)));
        trails.note(Thread(2), target.clone(), Some(Ino(8)));
        let heirs = Trails::new(Estate::inherit(trails.estate.file().unwrap()).unwrap());
        heirs.inherit().unwrap();
        for thread in [Thread(1), Thread(2)] {
            assert!(heirs.other_name(thread, &target, Ino(7)) == Some(source.clone()));
        }
    }
}
