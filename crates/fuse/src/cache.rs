//! The answers that the kernel may repeat without asking: attributes, and the names of directories.
//!
//! Each is registered under its key before it is given, so that it can be withdrawn before that
//! key's lease moves, and none is given that could outlive the mount's validity. Names of files
//! and missing names are never cached, because withdrawing a name can block.

mod contended;
mod deadline;
mod receipts;
mod registry;
mod settling;
mod twin;
mod withdrawal;

use std::sync::Arc;
use std::time::Duration;

use fuser::{Generation, ReplyAttr, ReplyEntry};
use parking_lot::Mutex;
use tarn_format::{Ino, Key, Kind};
use tarn_fs::Stat;
use tarn_host::Moment;
use tokio::sync::Notify;

use self::deadline::{Deadline, now};
use self::registry::Registry;
pub(crate) use self::settling::Settling;
use crate::convert::file_attr;
use crate::nodes::Nodes;
use crate::notifier::Notifier;
use crate::place::Place;
use crate::threads::Thread;

/// How long the kernel keeps a name, from when the calling thread gets to process the reply.
const NAME_LIFE: Duration = Duration::from_millis(300);
/// The same for attributes. It is short because some withdrawals wait it out.
const ATTRIBUTES_LIFE: Duration = Duration::from_millis(4);
/// How much validity an answer needs: its life, and time to withdraw it if it is taken late.
const VALIDITY_NEEDED: Duration = Duration::from_secs(1);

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

/// What a lookup or a `stat` found.
pub(crate) struct Answer {
    pub(crate) stat: Stat,
    /// Present if it may be cached.
    pub(crate) ticket: Option<Ticket>,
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

impl Cache {
    pub(crate) fn new(nodes: Arc<Nodes>, notifier: Arc<Notifier>, is_enabled: bool) -> Self {
        Self { registry: Arc::default(), nodes, notifier, has_answered: Arc::default(), is_enabled }
    }

    /// Nothing is cached for a thread that cannot be seen to have taken its answer.
    pub(crate) fn serves(&self, thread: Thread) -> bool {
        self.is_enabled && thread.is_visible()
    }

    pub(crate) fn ticket(&self, thread: Thread) -> Option<Ticket> {
        self.serves(thread).then(|| self.registry.lock().ticket())
    }

    pub(crate) fn give_attributes(&self, caller: Caller, reply: ReplyAttr, answer: Answer) {
        let Answer { stat, ticket } = &answer;
        let attr = file_attr(stat);
        let ticket = ticket.filter(|_| !self.is_contended(stat, None));
        let Some(deadline) = self.register(caller, ticket, stat.ino, None) else {
            return reply.attr(&Duration::ZERO, &attr);
        };
        let life = self.attributes_life(caller, stat);
        let twin = twin::attributes(caller.request, stat);
        self.send(caller, deadline, &twin, || reply.attr(&life, &attr));
    }

    pub(crate) fn give_entry(
        &self,
        caller: Caller,
        reply: ReplyEntry,
        place: &Place,
        answer: Answer,
        if_name_is_cached: impl FnOnce(Ino),
    ) {
        let Answer { stat, ticket } = &answer;
        let (attr, name) = (file_attr(stat), place.key());
        let ticket = ticket.filter(|_| !self.is_contended(stat, Some(&name)));
        let keeps_name = stat.attributes.kind == Kind::Directory
            && !self.registry.lock().contended.is_crowded(place.directory, now());
        let Some(deadline) = self.register(caller, ticket, stat.ino, keeps_name.then_some(name))
        else {
            return reply.entry(&Duration::ZERO, &attr, Generation(0));
        };
        let attributes_life = self.attributes_life(caller, stat);
        let name_life = if keeps_name { NAME_LIFE } else { Duration::ZERO };
        keeps_name.then(|| if_name_is_cached(stat.ino));
        self.send(caller, deadline, &twin::entry(caller.request, stat), || {
            reply.entry_with_ttls(&attributes_life, &name_life, &attr, Generation(0));
        });
    }

    /// Whether the kernel may use a name without asking.
    pub(crate) fn may_have(&self, place: &Place) -> bool {
        self.registry.lock().has_live_name(&place.key(), now())
    }

    /// Withdraws the attributes of an inode that this mount has changed. Even where the kernel knows
    /// to drop its own copy, it would keep an older one that is still on its way.
    pub(crate) fn changed_here(&self, ino: Ino) {
        let mut registry = self.registry.lock();
        registry.void_tickets();
        if registry.has_attributes(ino) && !self.nodes.spares_replies(ino) {
            drop(registry);
            let _ = self.notifier.drop_attributes(ino);
        }
    }

    /// Notes a FORGET, with no new answer coming in between.
    pub(crate) fn evict(&self, ino: Ino, lookups: u64, if_rid: impl FnOnce()) {
        let mut registry = self.registry.lock();
        if self.nodes.forget(ino, lookups) {
            registry.remove_attributes(ino);
            if_rid();
        }
    }

    pub(crate) fn moving(&self, from: &Place, to: &Place) -> Moving<'_> {
        let names = [from.key(), to.key()];
        self.registry.lock().begin_move(&names, now());
        Moving(self, names)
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
        if !registry.accepts(ticket, name.as_ref()) {
            return None;
        }
        if registry.receipts.is_empty() {
            self.has_answered.notify_one();
        }
        registry.add(caller, ino, name, deadline.moment(), now);
        Some(deadline)
    }

    fn send(&self, caller: Caller, deadline: Deadline, twin: &[u8], reply: impl FnOnce()) {
        deadline.send(self.notifier.device(), twin, reply);
        self.registry.lock().receipts.note_sent(caller);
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
}

impl Answer {
    pub(crate) fn uncacheable(stat: Stat) -> Self {
        Self { stat, ticket: None }
    }
}

impl Drop for Moving<'_> {
    fn drop(&mut self) {
        self.0.registry.lock().end_move(&self.1);
    }
}

#[cfg(test)]
mod tests;
