//! The bytes of the files that have no name and that some mount still holds, which a quota counts.
//!
//! Holding a file is no change to the volume, and a read-only mount can do it. So this is not stored. Each mount
//! tells the steward what it holds, and is told what the others do (`steward/holders.rs`). A file counts once.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tarn_format::{Epoch, Ino, WriterId};
use tarn_host::Moment;
use tokio::sync::Notify;

use crate::message::{HELD_PER_MESSAGE, Roster, Sender, ToSteward};

#[derive(Default)]
pub(super) struct Nameless {
    table: Mutex<Table>,
    pub(super) has_news: Notify,
}

#[derive(Default)]
struct Table {
    files: BTreeMap<Ino, Held>,
    /// The sum of what each counts as.
    bytes: u64,
    /// Those whose `here` has changed since it was last told.
    untold: BTreeSet<Ino>,
    /// The epoch of the last steward to welcome this mount, and when it first did.
    welcomed: Option<(Epoch, Moment)>,
    /// Those whose `elsewhere` is from an earlier steward.
    inherited: BTreeSet<Ino>,
    /// The writers that may hold those, and may not have told the present steward.
    unheard: Vec<WriterId>,
}

/// A file's bytes as their holders know them, or 0 where it is not held.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Held {
    here: u64,
    /// What the steward is to take `here` for.
    told: u64,
    elsewhere: u64,
}

impl Nameless {
    pub(super) fn hold(&self, ino: Ino, bytes: u64) {
        let mut table = self.table.lock();
        let held = table.update(ino, |held| held.here = bytes);
        if held.here == held.told {
            table.untold.remove(&ino);
        } else {
            table.untold.insert(ino);
            self.has_news.notify_one();
        }
    }

    pub(super) fn bytes(&self) -> u64 {
        self.table.lock().bytes
    }

    pub(super) fn take_untold(&self) -> Vec<(Ino, u64)> {
        self.table.lock().take_untold()
    }

    pub(super) fn note_held_elsewhere(&self, files: Vec<(Ino, u64)>) {
        let mut table = self.table.lock();
        for (ino, bytes) in files {
            table.inherited.remove(&ino);
            table.update(ino, |held| held.elsewhere = bytes);
        }
    }

    /// Call this when no steward will say that the others have let go. The next welcome tells of all that they hold.
    pub(super) fn forget_others(&self) {
        let mut table = self.table.lock();
        let files = table.files.keys().copied().collect();
        table.forget(files);
        table.inherited.clear();
    }

    /// At a welcome, this mount and the steward each tell the other all that they know.
    pub(super) fn note_welcome(
        &self,
        now: Moment,
        (epoch, roster): (Epoch, &Roster),
        sender: &Sender,
    ) {
        let table = &mut *self.table.lock();
        let among = |part: fn(&Held) -> u64| {
            let files = table.files.iter().map(move |(ino, held)| (*ino, part(held)));
            files.filter(|(_, bytes)| *bytes > 0)
        };
        tell(sender, &Vec::from_iter(among(|held| held.told)));
        let heard_of = BTreeSet::from_iter(among(|held| held.elsewhere).map(|(ino, _)| ino));
        if table.welcomed.is_some_and(|(then, _)| then == epoch) {
            table.forget(&heard_of - &table.inherited);
        } else {
            let members = roster.members.iter().map(|(writer, _)| writer);
            table.unheard = members.chain(&roster.suspended).copied().collect();
            (table.inherited, table.welcomed) = (heard_of, Some((epoch, now)));
        }
    }

    /// The steward has answered a heartbeat that was `sent` then. The roster of its welcome may be too
    /// early to show whom its recovery has suspended, but that of any later answer does.
    pub(super) fn note_answer(&self, sent: Moment, roster: &Roster) {
        let mut table = self.table.lock();
        if table.welcomed.is_none_or(|(_, at)| sent <= at) {
            return;
        }
        table.unheard.retain(|writer| roster.may_resume(*writer));
        if table.unheard.is_empty() {
            let inherited = std::mem::take(&mut table.inherited);
            table.forget(inherited);
        }
    }
}

impl Table {
    fn update(&mut self, ino: Ino, change: impl FnOnce(&mut Held)) -> Held {
        let mut held = self.files.remove(&ino).unwrap_or_default();
        // The arithmetic wraps, so that no message can make a mount panic.
        self.bytes = self.bytes.wrapping_sub(held.here.max(held.elsewhere));
        change(&mut held);
        self.bytes = self.bytes.wrapping_add(held.here.max(held.elsewhere));
        if held != Held::default() {
            self.files.insert(ino, held);
        }
        held
    }

    fn take_untold(&mut self) -> Vec<(Ino, u64)> {
        let untold = std::mem::take(&mut self.untold).into_iter();
        untold.map(|ino| (ino, self.update(ino, |held| held.told = held.here).told)).collect()
    }

    /// Forgets that other mounts hold `files`.
    fn forget(&mut self, files: BTreeSet<Ino>) {
        files.into_iter().for_each(|ino| _ = self.update(ino, |held| held.elsewhere = 0));
    }
}

pub(super) fn tell(sender: &Sender, files: &[(Ino, u64)]) {
    files.chunks(HELD_PER_MESSAGE).for_each(|files| sender.send(&ToSteward::Held(files.to_vec())));
}
