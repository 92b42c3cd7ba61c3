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
    /// The node of the last.
    checked: NodeId,
    /// The lookup of `last` has found nothing, and so was of no rename's source.
    has_missed: bool,
    /// A predecessor's record has no checks, so `last` may be of an earlier call.
    is_inherited: bool,
}

impl Trail {
    fn new(last: (Dentry, Option<Ino>), previous: Option<(Dentry, Option<Ino>)>) -> Self {
        Self {
            last,
            previous,
            checks: 0,
            checked: NodeId::default(),
            has_missed: false,
            is_inherited: false,
        }
    }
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
            let trail =
                Trail { is_inherited: true, ..Trail::new(decode(last), previous.map(decode)) };
            self.trails.insert(Thread(thread as u32), trail);
        }
        Ok(())
    }

    /// The steps through directories are not worth it.
    fn record(&self, thread: Thread, Trail { last, previous, .. }: &Trail) {
        fn encode((dentry, found): &(Dentry, Option<Ino>)) -> (u64, &ByteSlice, Option<Ino>) {
            (dentry.directory.0, dentry.name[..].into(), *found)
        }
        if previous.iter().chain([last]).any(|(_, found)| found.is_some()) {
            let record = || (encode(last), previous.as_ref().map(encode));
            self.estate.put(Section::Sighting, u64::from(thread.0), record);
        }
    }

    /// The name that the thread looked up before this one, with no check in between, and the file that it found there.
    pub(super) fn earlier(&self, thread: Thread, dentry: &Dentry) -> Option<(Dentry, Option<Ino>)> {
        let trail = self.trails.get(&thread).filter(|trail| trail.checks == 0)?;
        match trail.last.0 == *dentry {
            true => trail.previous.clone(),
            false => (!trail.has_missed).then(|| trail.last.clone()),
        }
    }

    pub(super) fn is_inherited(&self, thread: Thread) -> bool {
        self.trails.get(&thread).is_some_and(|trail| trail.is_inherited)
    }

    /// Notes that the thread's last lookup was in vain.
    pub(super) fn note_miss(&self, thread: Thread) {
        self.trails.entry(thread).and_modify(|trail| trail.has_missed = true);
    }

    /// What the thread has checked last, if it has sent only a rename's checks since it looked `target` up.
    pub(super) fn checked_after(&self, thread: Thread, target: &Dentry) -> Option<NodeId> {
        let Trail { last, checks, checked, .. } = &*self.trails.get(&thread)?;
        (last.0 == *target && (1..RENAME_CHECKS_MAX).contains(checks)).then_some(*checked)
    }

    pub(super) fn found_at(&self, thread: Thread, dentry: &Dentry) -> Option<Ino> {
        let Trail { last, previous, .. } = &*self.trails.get(&thread)?;
        [last].into_iter().chain(previous).find(|(at, _)| at == dentry)?.1
    }

    pub(super) fn note(&self, thread: Thread, dentry: Dentry, found: Option<Ino>) {
        if let Some(mut trail) = self.trails.get_mut(&thread) {
            let last = std::mem::replace(&mut trail.last, (dentry, found));
            let has_missed = std::mem::take(&mut trail.has_missed);
            if std::mem::take(&mut trail.checks) > 0 {
                trail.previous = None;
            } else if last.0 != trail.last.0 {
                trail.previous = (!has_missed).then_some(last);
            }
            return self.record(thread, &trail);
        }
        let trail = Trail::new((dentry, found), None);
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

    /// Notes that the thread's next lookup is of another call, or of this one's second try.
    pub(super) fn end(&self, thread: Thread) {
        self.trails.entry(thread).and_modify(|trail| trail.checks = RENAME_CHECKS_MAX);
    }

    pub(super) fn note_check(&self, thread: Thread, checked: NodeId) -> Option<Prelude> {
        let Trail { last, previous, checks, checked: latest, is_inherited, .. } =
            &mut *self.trails.get_mut(&thread)?;
        (*latest, *is_inherited) = (checked, false);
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
            assert!(heirs.earlier(thread, &target) == Some((source.clone(), Some(Ino(7)))));
        }
    }
}
