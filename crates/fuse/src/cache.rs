//! The answers that the kernel may repeat without asking: attributes, and the names of directories.
//!
//! Each is registered under its key before it is given, so that it can be withdrawn before that
//! key's lease moves, and none is given that could outlive the mount's validity. Names of files
//! and missing names are never cached, because withdrawing a name can block.

mod contended;
mod deadline;
mod receipts;
mod settling;
mod twin;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Generation, ReplyAttr, ReplyEntry};
use futures::FutureExt;
use futures::future::{BoxFuture, join};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_getres};
use tarn_format::{Ino, Key, KeyRange, Kind, Part};
use tarn_fs::{KernelCache, Stat};
use tarn_host::Moment;
use tokio::sync::Notify;

use self::contended::Contended;
use self::deadline::{Deadline, now};
use self::receipts::{LIFE_IF_PROMPT, Receipts};
pub(crate) use self::settling::Settling;
use crate::convert::file_attr;
use crate::nodes::Nodes;
use crate::notifier::Notifier;
use crate::threads::Thread;

/// How long the kernel keeps a name, from when the calling thread gets to process the reply.
const NAME_LIFE: Duration = Duration::from_millis(300);
/// The same for attributes. It is short because some withdrawals wait it out.
const ATTRIBUTES_LIFE: Duration = Duration::from_millis(4);
/// How much validity an answer needs: its life, and time to withdraw it if it is taken late.
const VALIDITY_NEEDED: Duration = Duration::from_secs(1);
const PURGE_INTERVAL: Duration = Duration::from_secs(1);
const RECEIPTS_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub(crate) struct Cache {
    registry: Arc<Mutex<Registry>>,
    pub(crate) nodes: Arc<Nodes>,
    notifier: Arc<Notifier>,
    has_answered: Arc<Notify>,
    is_enabled: bool,
}

/// Taken before computing an answer. It is void once anything has been withdrawn.
#[derive(Clone, Copy)]
pub(crate) struct Ticket {
    withdrawals: u64,
    validity: Moment,
}

/// Whom a reply is for.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub(crate) request: u64,
    pub(crate) thread: Thread,
}

/// Keeps the two names of a rename from being cached meanwhile.
#[must_use]
pub(crate) struct Moving<'a>(&'a Cache, [Key; 2]);

#[derive(Default)]
struct Registry {
    validity: Moment,
    withdrawals: u64,
    /// An answer stays here until it has surely expired or its withdrawal is complete, so
    /// overlapping withdrawals need not know of each other.
    attributes: BTreeMap<Key, Given>,
    names: BTreeMap<Key, Given>,
    moving: Vec<Key>,
    receipts: Receipts,
    contended: Contended,
    next_purge: Moment,
}

#[derive(Clone, Copy)]
struct Given {
    expires: Moment,
    /// Tells an answer from one that was given again after a withdrawal began.
    withdrawals: u64,
}

impl Cache {
    pub(crate) fn new(nodes: Arc<Nodes>, notifier: Arc<Notifier>, is_enabled: bool) -> Self {
        Self { registry: Arc::default(), nodes, notifier, has_answered: Arc::default(), is_enabled }
    }

    /// Nothing is cached for a thread that cannot be seen to have taken its answer.
    pub(crate) fn serves(&self, thread: Thread) -> bool {
        self.is_enabled && thread.is_visible()
    }

    pub(crate) fn ticket(&self, thread: Thread) -> Option<Ticket> {
        let registry = self.serves(thread).then(|| self.registry.lock())?;
        Some(Ticket { withdrawals: registry.withdrawals, validity: registry.validity })
    }

    pub(crate) fn give_attributes(
        &self,
        (caller, reply): (Caller, ReplyAttr),
        stat: &Stat,
        ticket: Option<Ticket>,
    ) {
        let attr = file_attr(stat);
        let ticket = ticket.filter(|_| !self.is_contended(stat, None));
        let Some(deadline) = self.register(caller, ticket, stat.ino, None) else {
            return reply.attr(&Duration::ZERO, &attr);
        };
        let life = self.attributes_life(caller, stat);
        let twin = twin::attributes(caller.request, stat);
        deadline.send(self.notifier.device(), &twin, || reply.attr(&life, &attr));
        self.registry.lock().receipts.note_sent(caller);
    }

    pub(crate) fn give_entry(
        &self,
        (caller, reply): (Caller, ReplyEntry),
        (parent, name): (Ino, &[u8]),
        stat: &Stat,
        ticket: Option<Ticket>,
        if_name_is_cached: impl FnOnce(),
    ) {
        let attr = file_attr(stat);
        let is_directory = stat.attributes.kind == Kind::Directory;
        let name = Key::new(parent, Part::Entry(name));
        let ticket = ticket.filter(|_| !self.is_contended(stat, Some(&name)));
        let keeps_name = is_directory && !self.registry.lock().contended.is_crowded(parent, now());
        let Some(deadline) = self.register(caller, ticket, stat.ino, keeps_name.then_some(name))
        else {
            return reply.entry(&Duration::ZERO, &attr, Generation(0));
        };
        let attributes_life = self.attributes_life(caller, stat);
        keeps_name.then(if_name_is_cached);
        let name_life = if keeps_name { NAME_LIFE } else { Duration::ZERO };
        deadline.send(self.notifier.device(), &twin::entry(caller.request, stat), || {
            reply.entry_with_ttls(&attributes_life, &name_life, &attr, Generation(0));
        });
        self.registry.lock().receipts.note_sent(caller);
    }

    /// Whether the kernel may use a name without asking.
    pub(crate) fn may_have(&self, parent: Ino, name: &[u8]) -> bool {
        let (key, now) = (Key::new(parent, Part::Entry(name)), now());
        let registry = self.registry.lock();
        registry.names.get(&key).is_some_and(|given| now < registry.expiry(&key, *given, now))
    }

    /// Looks at the callers whose answers are still awaited, for ever.
    pub(crate) async fn follow_receipts(&self) {
        loop {
            if self.registry.lock().receipts.is_empty() {
                self.has_answered.notified().await;
            }
            tokio::time::sleep(RECEIPTS_INTERVAL).await;
            let mut vigils = self.registry.lock().receipts.vigils();
            let looks: Vec<_> = vigils.iter_mut().map(|(_, vigil)| vigil.has_run()).collect();
            let (now, mut registry) = (now(), self.registry.lock());
            for ((caller, vigil), is_taken) in vigils.into_iter().zip(looks) {
                registry.receipts.note_look(caller, vigil, is_taken, now);
            }
            if registry.validity < now + NAME_LIFE {
                // Nobody will ask for these to be withdrawn, and they would outlive the validity.
                let overdue = |answers: &BTreeMap<Key, Given>| {
                    let keys = registry.receipts.overdue(now).map(|(key, _)| key);
                    keys.filter_map(|key| Some((key.clone(), *answers.get(key)?))).collect()
                };
                let (attributes, names) = (overdue(&registry.attributes), overdue(&registry.names));
                registry.withdrawals += 1;
                tokio::spawn(self.clone().withdraw(attributes, names));
            }
        }
    }

    /// Withdraws the attributes of an inode in use, which changed in a way the kernel does not expect.
    pub(crate) fn changed_here(&self, ino: Ino) {
        let mut registry = self.registry.lock();
        registry.withdrawals += 1;
        if registry.attributes.contains_key(&Key::new(ino, Part::Attributes)) {
            drop(registry);
            let _ = self.notifier.drop_attributes(ino);
        }
    }

    /// Notes a FORGET, with no new answer coming in between.
    pub(crate) fn evict(&self, ino: Ino, lookups: u64, if_rid: impl FnOnce()) {
        let mut registry = self.registry.lock();
        if self.nodes.forget(ino, lookups) {
            registry.attributes.remove(&Key::new(ino, Part::Attributes));
            if_rid();
        }
    }

    /// The kernel carries a cached name along with a rename, so its registration must follow.
    pub(crate) fn moving(&self, from: (Ino, &[u8]), to: (Ino, &[u8])) -> Moving<'_> {
        let keys = [from, to].map(|(parent, name)| Key::new(parent, Part::Entry(name)));
        let mut registry = self.registry.lock();
        registry.withdrawals += 1;
        registry.prolong_overdue(now());
        let expires = keys.iter().filter_map(|key| Some(registry.names.get(key)?.expires)).max();
        if let Some(expires) = expires {
            let given = Given { expires, withdrawals: registry.withdrawals };
            registry.names.extend(keys.clone().map(|key| (key, given)));
        }
        registry.receipts.share(&keys);
        registry.moving.extend(keys.clone());
        Moving(self, keys)
    }

    /// Registers an answer if it may be cached, and says by when it must be sent.
    fn register(
        &self,
        caller: Caller,
        ticket: Option<Ticket>,
        ino: Ino,
        name: Option<Key>,
    ) -> Option<Deadline> {
        let ticket = ticket?;
        let now = now();
        let last_chance = Moment(ticket.validity.0.checked_sub(VALIDITY_NEEDED)?);
        let deadline = Deadline::within(now, last_chance)?;
        let mut registry = self.registry.lock();
        let is_moving = name.as_ref().is_some_and(|name| registry.moving.contains(name));
        if registry.withdrawals != ticket.withdrawals || is_moving {
            return None;
        }
        registry.purge_if_due(now);
        let expires = deadline.moment() + LIFE_IF_PROMPT;
        let given = Given { expires, withdrawals: ticket.withdrawals };
        let mut keys = vec![Key::new(ino, Part::Attributes)];
        note(&mut registry.attributes, keys[0].clone(), given);
        if let Some(name) = name {
            note(&mut registry.names, name.clone(), given);
            keys.push(name);
        }
        if registry.receipts.is_empty() {
            self.has_answered.notify_one();
        }
        registry.receipts.expect(caller, keys, now);
        Some(deadline)
    }

    fn is_contended(&self, stat: &Stat, name: Option<&Key>) -> bool {
        stat.attributes.kind == Kind::File
            && self.registry.lock().contended.includes(stat.ino, name, now())
    }

    fn attributes_life(&self, caller: Caller, stat: &Stat) -> Duration {
        match self.nodes.are_settled(stat, caller.thread, now()) {
            true => ATTRIBUTES_LIFE,
            false => Duration::ZERO,
        }
    }

    async fn withdraw(self, attributes: Vec<(Key, Given)>, names: Vec<(Key, Given)>) {
        join(self.withdraw_attributes(attributes), self.withdraw_names(names)).await;
    }

    async fn withdraw_attributes(&self, attributes: Vec<(Key, Given)>) {
        let mut exposed = Vec::new();
        for (key, given) in &attributes {
            // The reply that introduces the inode may still be on its way.
            while self.is_live(key)
                && self.notifier.drop_attributes(key.ino()).is_err()
                && self.time_left(key, *given).is_some()
            {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            exposed.extend(self.nodes.is_reached_without_lookup(key.ino()).then(|| key.ino()));
            tokio::task::coop::consume_budget().await;
        }
        if !exposed.is_empty() {
            // The notification leaves the old expiry time, and even an uncacheable reply revives
            // the old attributes for an instant while that lasts. The kernel counts it in ticks.
            let tick: Duration =
                clock_getres(ClockId::MonotonicCoarse).try_into().unwrap_or_default();
            tokio::time::sleep(ATTRIBUTES_LIFE + 2 * tick).await;
            exposed.into_iter().for_each(|ino| self.nodes.unsettle(ino));
        }
        let mut registry = self.registry.lock();
        for (key, given) in attributes {
            remove_if_unchanged(&mut registry.attributes, &key, given);
        }
    }

    async fn withdraw_names(&self, names: Vec<(Key, Given)>) {
        for (key, given) in names {
            if let Some(Part::Entry(name)) = key.part() {
                let mut dropped = pin!(self.notifier.drop_name(key.ino(), name));
                while let Some(left) = self.time_left(&key, given)
                    && tokio::time::timeout(left, &mut dropped).await.is_err()
                {}
            }
            let mut registry = self.registry.lock();
            // A rename that is still waiting may yet bring a cached name here.
            if !registry.moving.contains(&key) {
                remove_if_unchanged(&mut registry.names, &key, given);
            }
        }
    }

    /// How much longer an answer may last, at least.
    fn time_left(&self, key: &Key, given: Given) -> Option<Duration> {
        let now = now();
        let expiry = self.registry.lock().expiry(key, given, now);
        (now < expiry).then(|| expiry - now)
    }

    fn is_live(&self, attributes: &Key) -> bool {
        self.registry.lock().attributes.contains_key(attributes)
    }
}

impl KernelCache for Cache {
    fn set_validity(&self, until: Moment) {
        self.registry.lock().validity = until;
    }

    fn forget(&self, needed: &KeyRange, wanted: KeyRange) -> (KeyRange, BoxFuture<'static, ()>) {
        let now = now();
        let mut registry = self.registry.lock();
        registry.withdrawals += 1;
        registry.prolong_overdue(now);
        registry.purge_if_due(now);
        if !needed.is_empty() {
            registry.contended.note(needed.start.clone(), now);
        }
        // Dropping a name detaches mounts below it and upsets `getcwd`, so spare all we can.
        let names = |range| live(&registry.names, range, now);
        let before = names(wanted.start.clone()..needed.start.clone()).next_back();
        let after = names(needed.end.clone()..wanted.end.clone()).next();
        let range = before.map_or(wanted.start, |(key, _)| key.successor())
            ..after.map_or(wanted.end, |(key, _)| key);
        let attributes = live(&registry.attributes, range.clone(), now).collect();
        let names: Vec<_> = names(needed.clone()).collect();
        names.iter().for_each(|(name, _)| registry.contended.note_crowded(name.ino(), now));
        (range, self.clone().withdraw(attributes, names).boxed())
    }

    fn forget_most(&self) -> (Vec<Key>, BoxFuture<'static, ()>) {
        let now = now();
        let mut registry = self.registry.lock();
        registry.withdrawals += 1;
        registry.prolong_overdue(now);
        let kept = live(&registry.names, Key::everything(), now).map(|(key, _)| key).collect();
        let attributes = live(&registry.attributes, Key::everything(), now).collect();
        (kept, self.clone().withdraw(attributes, Vec::new()).boxed())
    }
}

impl Registry {
    fn expiry(&self, key: &Key, given: Given, now: Moment) -> Moment {
        let overdue = self.receipts.overdue(now).filter(|(overdue, _)| *overdue == key);
        overdue.fold(given.expires, |latest, (_, until)| latest.max(until))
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
}

impl Drop for Moving<'_> {
    fn drop(&mut self) {
        let mut registry = self.0.registry.lock();
        registry.withdrawals += 1;
        for key in &self.1 {
            let position = registry.moving.iter().position(|moving| moving == key);
            registry.moving.swap_remove(position.expect("a rename's names stay until it ends"));
        }
    }
}

fn note(answers: &mut BTreeMap<Key, Given>, key: Key, given: Given) {
    let noted = answers.entry(key).or_insert(given);
    *noted = Given { expires: noted.expires.max(given.expires), ..given };
}

fn live(
    answers: &BTreeMap<Key, Given>,
    range: KeyRange,
    now: Moment,
) -> impl DoubleEndedIterator<Item = (Key, Given)> {
    let unexpired = answers.range(range).filter(move |(_, given)| now < given.expires);
    unexpired.map(|(key, given)| (key.clone(), *given))
}

fn remove_if_unchanged(answers: &mut BTreeMap<Key, Given>, key: &Key, given: Given) {
    if answers.get(key).is_some_and(|latest| latest.withdrawals == given.withdrawals) {
        answers.remove(key);
    }
}

#[cfg(test)]
mod tests;
