//! Which answers the kernel may have, and until when.

use std::collections::BTreeMap;
use std::time::Duration;

use tarn_format::{Ino, Key, KeyRange, Part};
use tarn_host::Moment;

use super::contended::Contended;
use super::receipts::{LIFE_IF_PROMPT, Receipts};
use super::{Caller, Ticket};

const PURGE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Registry {
    pub(super) validity: Moment,
    pub(super) receipts: Receipts,
    pub(super) contended: Contended,
    /// An answer stays in these until it has surely expired or its withdrawal is complete, so
    /// overlapping withdrawals need not know of each other.
    attributes: BTreeMap<Key, Given>,
    names: BTreeMap<Key, Given>,
    withdrawals: u64,
    /// The names that renames are using.
    moving: Vec<Key>,
    next_purge: Moment,
}

#[derive(Clone, Copy)]
pub(super) struct Given {
    expires: Moment,
    /// Tells an answer from one that was given again after a withdrawal began.
    withdrawals: u64,
}

/// The answers that are to be taken back.
pub(super) struct Withdrawal {
    pub(super) attributes: Vec<(Key, Given)>,
    pub(super) names: Vec<(Key, Given)>,
}

impl Registry {
    pub(super) fn ticket(&self) -> Ticket {
        Ticket { withdrawals: self.withdrawals, validity: self.validity }
    }

    /// Makes void the tickets of all the answers that are being computed.
    pub(super) fn void_tickets(&mut self) {
        self.withdrawals += 1;
    }

    pub(super) fn accepts(&self, ticket: Ticket, name: Option<&Key>) -> bool {
        self.withdrawals == ticket.withdrawals && !name.is_some_and(|it| self.moving.contains(it))
    }

    /// Registers an inode's attributes, and perhaps its name, which will be sent by `deadline`.
    pub(super) fn add(
        &mut self,
        caller: Caller,
        ino: Ino,
        name: Option<Key>,
        deadline: Moment,
        now: Moment,
    ) {
        self.purge_if_due(now);
        let given = Given { expires: deadline + LIFE_IF_PROMPT, withdrawals: self.withdrawals };
        let keys: Vec<_> = [attributes_key(ino)].into_iter().chain(name).collect();
        for key in &keys {
            let noted = self.answers_like(key).entry(key.clone()).or_insert(given);
            *noted = Given { expires: noted.expires.max(given.expires), ..given };
        }
        self.receipts.expect(caller, keys, now);
    }

    pub(super) fn has_attributes(&self, ino: Ino) -> bool {
        self.attributes.contains_key(&attributes_key(ino))
    }

    pub(super) fn remove_attributes(&mut self, ino: Ino) {
        self.attributes.remove(&attributes_key(ino));
    }

    pub(super) fn has_live_name(&self, name: &Key, now: Moment) -> bool {
        self.names.get(name).is_some_and(|given| now < self.expiry(name, *given, now))
    }

    /// Until when an answer lasts at least.
    pub(super) fn expiry(&self, key: &Key, given: Given, now: Moment) -> Moment {
        let overdue = self.receipts.overdue(now).filter(|(overdue, _)| *overdue == key);
        overdue.fold(given.expires, |latest, (_, until)| latest.max(until))
    }

    /// The kernel carries a cached name along with a rename, so its registration must follow.
    pub(super) fn begin_move(&mut self, names: &[Key; 2], now: Moment) {
        self.begin_change(now);
        let expires = names.iter().filter_map(|name| Some(self.names.get(name)?.expires)).max();
        if let Some(expires) = expires {
            let given = Given { expires, withdrawals: self.withdrawals };
            self.names.extend(names.clone().map(|name| (name, given)));
        }
        self.receipts.share(names);
        self.moving.extend(names.clone());
    }

    pub(super) fn end_move(&mut self, names: &[Key; 2]) {
        self.void_tickets();
        for name in names {
            let position = self.moving.iter().position(|moving| moving == name);
            self.moving.swap_remove(position.expect("a rename's names stay until it ends"));
        }
    }

    /// What must go for `needed` to be released, and how much of `wanted` can be released with it.
    pub(super) fn release(
        &mut self,
        needed: &KeyRange,
        wanted: KeyRange,
        now: Moment,
    ) -> (KeyRange, Withdrawal) {
        self.begin_change(now);
        // Dropping a name detaches mounts below it and upsets `getcwd`, so spare all we can.
        let names = |range| live(&self.names, range, now);
        let before = names(wanted.start.clone()..needed.start.clone()).next_back();
        let after = names(needed.end.clone()..wanted.end.clone()).next();
        let range = before.map_or(wanted.start, |(key, _)| key.successor())
            ..after.map_or(wanted.end, |(key, _)| key);
        let attributes = live(&self.attributes, range.clone(), now).collect();
        let names: Vec<_> = names(needed.clone()).collect();
        if !needed.is_empty() {
            self.contended.note(needed.start.clone(), now);
        }
        names.iter().for_each(|(name, _)| self.contended.note_crowded(name.ino(), now));
        (range, Withdrawal { attributes, names })
    }

    /// The names, which are kept, and all the attributes, which must go.
    pub(super) fn release_most(&mut self, now: Moment) -> (Vec<Key>, Withdrawal) {
        self.begin_change(now);
        let kept = live(&self.names, Key::everything(), now).map(|(key, _)| key).collect();
        let attributes = live(&self.attributes, Key::everything(), now).collect();
        (kept, Withdrawal { attributes, names: Vec::new() })
    }

    /// The answers that were taken late, or have not been taken yet.
    pub(super) fn release_overdue(&mut self, now: Moment) -> Withdrawal {
        self.begin_change(now);
        let overdue = |answers: &BTreeMap<Key, Given>| {
            let keys = self.receipts.overdue(now).map(|(key, _)| key);
            keys.filter_map(|key| Some((key.clone(), *answers.get(key)?))).collect()
        };
        Withdrawal { attributes: overdue(&self.attributes), names: overdue(&self.names) }
    }

    pub(super) fn note_withdrawn(&mut self, key: &Key, given: Given) {
        // A rename that is still waiting may yet bring a cached name here.
        if !self.moving.contains(key) {
            let answers = self.answers_like(key);
            if answers.get(key).is_some_and(|latest| latest.withdrawals == given.withdrawals) {
                answers.remove(key);
            }
        }
    }

    fn begin_change(&mut self, now: Moment) {
        self.void_tickets();
        self.prolong_overdue(now);
        self.purge_if_due(now);
    }

    fn prolong_overdue(&mut self, now: Moment) {
        for (key, until) in self.receipts.overdue(now) {
            if let Some(given) = self.attributes.get_mut(key).or(self.names.get_mut(key)) {
                given.expires = given.expires.max(until);
            }
        }
    }

    fn purge_if_due(&mut self, now: Moment) {
        if self.next_purge <= now {
            self.next_purge = now + PURGE_INTERVAL;
            self.prolong_overdue(now);
            self.attributes.retain(|_, given| now < given.expires);
            self.names.retain(|_, given| now < given.expires);
            self.contended.purge(now);
        }
    }

    fn answers_like(&mut self, key: &Key) -> &mut BTreeMap<Key, Given> {
        if key.part() == Some(Part::Attributes) { &mut self.attributes } else { &mut self.names }
    }
}

fn attributes_key(ino: Ino) -> Key {
    Key::new(ino, Part::Attributes)
}

fn live(
    answers: &BTreeMap<Key, Given>,
    range: KeyRange,
    now: Moment,
) -> impl DoubleEndedIterator<Item = (Key, Given)> {
    let unexpired = answers.range(range).filter(move |(_, given)| now < given.expires);
    unexpired.map(|(key, given)| (key.clone(), *given))
}
