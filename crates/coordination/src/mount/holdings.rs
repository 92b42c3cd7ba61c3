//! The leases that a mount holds, how much it asks for, and how much it gives back.
//!
//! A lease that is in use stays, and idle ranges move wholesale. So a scan or an `rm -rf` pays a
//! few round trips in all, and mounts that work side by side soon stop disturbing each other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rangemap::{RangeMap, RangeSet};
use tarn_format::{Ino, Key, KeyRange, Part, WriterId};
use tarn_host::Moment;

use crate::lease::{Claim, Lease, Mode, Surrender, intersection};
use crate::timing::{EXPECTATION, RECENT};

const RECENT_KEYS_MAX: usize = 4096;
/// At most this many keys are remembered between two transactions. A reader that meets more is
/// scanning, and will not come back to them.
const UNSORTED_KEYS_MAX: usize = 512;
/// Two writes that lack a lease and are at most this many inodes apart are taken for one piece of
/// work that is moving through the tree.
const NEARBY_INODES: u64 = 32;
const REACH_MAX: u64 = 1 << 20;

/// A period in which a mount gives up no lease. What it has read during one tenure can be changed only
/// by its own transactions until that tenure ends, and those may choose to end it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenure(u64);

impl Default for Tenure {
    /// A tenure that differs from all earlier ones.
    fn default() -> Self {
        static BEGUN: AtomicU64 = AtomicU64::new(0);
        Self(BEGUN.fetch_add(1, Ordering::Relaxed))
    }
}

#[derive(Default)]
pub(super) struct Holdings {
    pub(super) tenure: Tenure,
    held: RangeMap<Key, Mode>,
    /// The inodes that no other mount has had a lease on since this mount made them, or last
    /// announced a change of their bytes (see `alerts.rs`).
    private: RangeSet<u64>,
    /// The inodes that no other mount has had a lease on since this mount made them.
    unshared: RangeSet<u64>,
    /// The keys used in this period and the one before.
    recent: [Used; 2],
    /// The latest keys that were read under the shared lock on the state. They move to `recent`
    /// when the lock is next held exclusively.
    unsorted_reads: Mutex<VecDeque<Key>>,
    /// The keys of changes that are waiting for the kernel's locks, each with when it was prepared. If they fell out of use
    /// there, each change would ask for them under those locks, and a queue that had once grown long could never shrink.
    expected: BTreeMap<Key, Moment>,
    period_began: Moment,
    streak: Option<Streak>,
}

#[derive(Default)]
struct Used {
    read: BTreeSet<Key>,
    written: BTreeSet<Key>,
}

/// A run of writes to nearby inodes that each lacked a lease. The mount asks for more as it lengthens.
struct Streak {
    last: Ino,
    at: Moment,
    /// How many inodes each way were asked for.
    reach: u64,
}

impl Holdings {
    pub(super) fn covers(&self, range: &KeyRange, mode: Mode) -> bool {
        let mut next = &range.start;
        while *next < range.end {
            match self.held.get_key_value(next) {
                Some((stretch, held)) if *held >= mode => next = &stretch.end,
                _ => return false,
            }
        }
        true
    }

    pub(super) fn leases(&self) -> impl Iterator<Item = Lease> {
        self.held.iter().map(|(range, mode)| Lease { range: range.clone(), mode: *mode })
    }

    pub(super) fn add(&mut self, Lease { range, mode }: Lease) {
        let stretches = match mode {
            Mode::Exclusive => vec![range],
            Mode::Shared => self.held.gaps(&range).collect(),
        };
        stretches.into_iter().for_each(|stretch| self.held.insert(stretch, mode));
    }

    pub(super) fn give_up(&mut self, Surrender { range, keep_shared }: &Surrender) {
        let first_from =
            |key: &Key| key.ino().0.saturating_add((*key > Key::first_of(key.ino())).into());
        let inodes = first_from(&range.start)..first_from(&range.end);
        if !inodes.is_empty() {
            self.private.remove(inodes.clone());
            self.unshared.remove(inodes);
        }
        if *keep_shared {
            let held: Vec<_> = self
                .held
                .overlapping(range)
                .map(|(stretch, _)| intersection(stretch, range))
                .collect();
            held.into_iter().for_each(|stretch| self.held.insert(stretch, Mode::Shared));
        } else {
            self.held.remove(range.clone());
            self.tenure = Tenure::default();
        }
    }

    pub(super) fn is_private(&self, ino: Ino) -> bool {
        self.private.contains(&ino.0)
    }

    /// Notes that `ino` is private. The caller must hold an exclusive lease on its attributes.
    pub(super) fn make_private(&mut self, ino: Ino) {
        self.private.insert(ino.0..ino.0 + 1);
    }

    /// Notes that a mount which polls, and so takes no leases, may have seen any file older than `first`.
    pub(super) fn note_polled_before(&mut self, first: WriterId) {
        first.earlier_inodes().for_each(|earlier| self.private.remove(earlier));
    }

    pub(super) fn is_unshared(&self, ino: Ino) -> bool {
        self.unshared.contains(&ino.0)
    }

    /// Notes that this mount has just made `ino`.
    pub(super) fn note_made(&mut self, ino: Ino) {
        self.make_private(ino);
        self.unshared.insert(ino.0..ino.0 + 1);
    }

    pub(super) fn note_use(&mut self, now: Moment, key: Key, mode: Mode) {
        self.age(now);
        match mode {
            Mode::Shared => self.recent[0].read.insert(key),
            Mode::Exclusive => self.recent[0].written.insert(key),
        };
    }

    pub(super) fn expect(&mut self, now: Moment, key: Key) {
        if self.expected.len() < RECENT_KEYS_MAX {
            self.expected.insert(key, now);
        }
    }

    pub(super) fn cease_to_expect(&mut self, key: &Key) {
        self.expected.remove(key);
    }

    pub(super) fn note_reads(&self, keys: impl Iterator<Item = Key>) {
        let mut keys = keys.filter(|key| !self.recent[0].read.contains(key)).peekable();
        // A key that is left out may cost a recall. Readers that slept for each other here would cost more.
        if keys.peek().is_some()
            && let Some(mut unsorted) = self.unsorted_reads.try_lock()
        {
            let excess = unsorted.len().saturating_sub(UNSORTED_KEYS_MAX);
            unsorted.drain(..excess);
            unsorted.extend(keys);
        }
    }

    /// What to ask for along with a lease that is missing.
    pub(super) fn wish(&mut self, now: Moment, needed: &KeyRange, mode: Mode) -> KeyRange {
        if mode == Mode::Shared {
            return Key::everything();
        }
        let ino = needed.start.ino();
        let reach = match self.streak.take().filter(|streak| now - streak.at < RECENT) {
            // The same moment means another key of the same operation, which does not lengthen the
            // streak.
            Some(streak) if streak.at == now => streak.reach,
            Some(streak)
                if streak.last.0.abs_diff(ino.0) <= NEARBY_INODES + streak.reach * 2
                    && streak.last != ino =>
            {
                (streak.reach * 8).clamp(8, REACH_MAX)
            }
            _ => 0,
        };
        self.streak = Some(Streak { last: ino, at: now, reach });
        let names = Key::family(ino, Part::Entry(b""));
        match reach {
            0 if names.contains(&needed.start) => names,
            0 => Key::first_of(ino)..names.start,
            _ => {
                Key::first_of(Ino(ino.0.saturating_sub(reach)))
                    ..Key::first_of(Ino(ino.0.saturating_add(reach)))
            }
        }
    }

    /// Widens a writer's recall to all of the shared lease that it falls in. Readers are granted
    /// whatever is free, so otherwise each file's first write would be a recall from every mount.
    pub(super) fn volunteer(&self, claim: &mut Claim) {
        if let (Mode::Exclusive, Some((stretch, Mode::Shared))) =
            (claim.mode, self.held.get_key_value(&claim.needed.start))
        {
            let KeyRange { start, end } = &claim.wanted;
            claim.wanted = start.min(&stretch.start).clone()..end.max(&stretch.end).clone();
        }
    }

    /// Narrows a recall to the gap between the keys that this mount is using.
    pub(super) fn spare_recent(&mut self, now: Moment, claim: &mut Claim) {
        self.age(now);
        let read =
            self.recent.iter().map(|used| &used.read).filter(|_| claim.mode == Mode::Exclusive);
        let sets: Vec<_> = self.recent.iter().map(|used| &used.written).chain(read).collect();
        for keys in sets {
            let nearest = [
                keys.range(..&claim.needed.start).next_back(),
                keys.range(&claim.needed.end..).next(),
            ];
            nearest.into_iter().flatten().for_each(|key| claim.stop_at(&key.alone()));
        }
        let nearest = [
            self.expected.range(..&claim.needed.start).next_back(),
            self.expected.range(&claim.needed.end..).next(),
        ];
        nearest.into_iter().flatten().for_each(|(key, _)| claim.stop_at(&with_companions(key)));
        if claim.mode == Mode::Exclusive {
            // Another mount is writing here, so asking for wide leases would only cause more
            // recalls.
            self.streak = None;
        }
    }

    /// Idle leases to give back once there are many, so that neither this table nor the
    /// steward's grows without bound.
    pub(super) fn clutter(
        &mut self,
        now: Moment,
        may_go: &dyn Fn(&KeyRange) -> bool,
    ) -> Vec<KeyRange> {
        const STRETCHES_MAX: usize = 1024;
        /// Beyond this many, those that span inodes go too. Each file that another mount replaces can leave one.
        const WIDE_STRETCHES_MAX: usize = 8192;
        if self.held.len() <= STRETCHES_MAX {
            return Vec::new();
        }
        self.age(now);
        let sets = || self.recent.iter().flat_map(|used| [&used.read, &used.written]);
        let is_idle = |stretch: &KeyRange| {
            sets().all(|keys| keys.range(stretch.clone()).next().is_none())
                && self.expected.range(stretch.clone()).next().is_none()
        };
        let idle = |is_scrap| {
            let stretches = self.held.iter().map(|(stretch, _)| stretch);
            stretches.filter(move |it| {
                (it.start.ino() == it.end.ino()) == is_scrap && is_idle(it) && may_go(it)
            })
        };
        let excess = self.held.len().saturating_sub(WIDE_STRETCHES_MAX);
        idle(true)
            .take(STRETCHES_MAX / 2)
            .chain(idle(false).take(excess.min(WIDE_STRETCHES_MAX / 2)))
            .cloned()
            .collect()
    }

    /// Carries on after a time without a steward, as if that had not passed. Otherwise every key
    /// would look idle, and the first recall would take all that the waiting operations need.
    pub(super) fn resumed(self, now: Moment) -> Self {
        Self { period_began: now, tenure: Tenure::default(), ..self }
    }

    /// Forgets the keys that are no longer in use.
    pub(super) fn age(&mut self, now: Moment) {
        let [current, previous] = &mut self.recent;
        current.read.extend(std::mem::take(self.unsorted_reads.get_mut()));
        let elapsed = now - self.period_began;
        if elapsed > RECENT || current.read.len() + current.written.len() > RECENT_KEYS_MAX {
            let current = std::mem::take(current);
            *previous = if elapsed > RECENT * 2 { Used::default() } else { current };
            self.period_began = now;
            self.expected.retain(|_, since| now - *since < EXPECTATION);
        }
    }
}

/// `key`, and unless that is a name, the other keys that a change of its inode may need: its token and its marks.
fn with_companions(key: &Key) -> KeyRange {
    let names = Key::family(key.ino(), Part::Entry(b""));
    if names.contains(key) { key.alone() } else { Key::first_of(key.ino())..names.start }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_key_that_was_in_use_when_the_steward_failed_is_spared_by_the_next() {
        let (at, key) = (|ms| Moment(Duration::from_millis(ms)), |ino| Key::first_of(Ino(ino)));
        let given_up_from = |mut holdings: Holdings, now| {
            let (needed, wanted) = (key(9).alone(), Key::everything());
            let mut claim = Claim { needed, wanted, mode: Mode::Shared };
            holdings.spare_recent(now, &mut claim);
            claim.wanted.start
        };
        let used = || {
            let mut holdings = Holdings::default();
            holdings.note_use(at(10_000), key(5), Mode::Exclusive);
            holdings
        };
        assert_eq!(given_up_from(used(), at(13_500)), key(0));
        assert_eq!(given_up_from(used().resumed(at(13_400)), at(13_500)), key(5).successor());
    }

    #[test]
    fn a_prepared_key_and_its_token_are_spared_until_their_change_comes() {
        let (at, key) = (|ms| Moment(Duration::from_millis(ms)), |ino| Key::first_of(Ino(ino)));
        let given_up_from = |holdings: &mut Holdings, now| {
            let (needed, wanted) = (key(9).alone(), Key::everything());
            let mut claim = Claim { needed, wanted, mode: Mode::Shared };
            holdings.spare_recent(now, &mut claim);
            claim.wanted.start
        };
        let mut holdings = Holdings::default();
        [5, 3].into_iter().for_each(|ino| holdings.expect(at(0), key(ino)));
        let spared = given_up_from(&mut holdings, at(5000));
        assert!(Key::new(Ino(5), Part::Target) < spared && spared < key(6));
        holdings.cease_to_expect(&key(5));
        assert_eq!(given_up_from(&mut holdings, at(5000)).ino(), Ino(3));
        assert_eq!(given_up_from(&mut holdings, at(0) + EXPECTATION), key(0), "it never came");
    }

    #[test]
    fn idle_leases_that_span_inodes_do_not_pile_up() {
        let (now, key) = (Moment::default(), |ino| Key::first_of(Ino(ino)));
        let mut holdings = Holdings::default();
        for ino in 0..20_000 {
            holdings.add(Lease { range: key(3 * ino)..key(3 * ino + 2), mode: Mode::Shared });
        }
        holdings.note_use(now, key(0), Mode::Shared);
        for _ in 0..5 {
            for range in holdings.clutter(now, &|range| !range.contains(&key(3))) {
                holdings.give_up(&Surrender { range, keep_shared: false });
            }
        }
        assert_eq!(holdings.leases().count(), 8192);
        assert!([0, 3].into_iter().all(|ino| holdings.covers(&key(ino).alone(), Mode::Shared)));
    }
}
