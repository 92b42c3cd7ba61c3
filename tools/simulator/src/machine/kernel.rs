//! A kernel that repeats attributes, and the names of directories, for a second without asking.
//!
//! It goes on doing so while the daemon is paused, and is slow to forget.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tarn_format::{Key, KeyRange, Part};
use tarn_fs::KernelCache;
use tarn_host::{HostRef, Moment};

use crate::dice::Dice;
use crate::history::{Answer, Call, Name};

const TIME_TO_LIVE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Kernel {
    host: HostRef,
    dice: Dice,
    is_enabled: bool,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    validity: Moment,
    withdrawals: u64,
    answers: BTreeMap<Key, (Call, Answer, Moment)>,
    /// The names of renames under way, to either of which the kernel may carry a cached entry.
    moving: Vec<Key>,
    /// No withdrawal ends before then.
    jammed_until: Moment,
}

impl Kernel {
    pub(crate) fn new(host: HostRef, dice: &Dice, is_enabled: bool) -> Self {
        Self { host, dice: dice.clone(), is_enabled, state: Arc::default() }
    }

    /// Taken before an answer is computed. It is void once anything has been withdrawn.
    pub(crate) fn ticket(&self) -> u64 {
        self.state.lock().withdrawals
    }

    /// Keeps the answer to a lookup or a stat, if the mount's validity allows.
    pub(crate) fn remember(&self, call: &Call, answer: &Answer, ticket: u64) {
        let (mut state, expires) = (self.state.lock(), self.host.now() + TIME_TO_LIVE);
        let may_keep = self.is_enabled && ticket == state.withdrawals && expires <= state.validity;
        if let Some(key) = key_of(call).filter(|_| may_keep) {
            state.answers.insert(key, (call.clone(), answer.clone(), expires));
        }
    }

    pub(crate) fn recall(&self, call: &Call) -> Option<Answer> {
        Some(self.live().answers.get(&key_of(call)?)?.1.clone())
    }

    /// Any one of the answers that it would give.
    pub(crate) fn sample(&self) -> Option<(Call, Answer)> {
        let state = self.live();
        let last = state.answers.len().checked_sub(1)?;
        let chosen = state.answers.values().nth(self.dice.between(0, last as u64) as usize);
        chosen.map(|(call, answer, _)| (call.clone(), answer.clone()))
    }

    /// Runs a rename, whose names count as cached even before the mount has leases on them.
    pub(crate) async fn moving<T>(&self, names: [&Name; 2], rename: impl Future<Output = T>) -> T {
        let keys = names.map(entry_key);
        self.state.lock().moving.extend(keys.clone().into_iter().filter(|_| self.is_enabled));
        let outcome = rename.await;
        self.state.lock().moving.retain(|key| !keys.contains(key));
        outcome
    }

    /// The kernel knows what its own programs have changed.
    pub(crate) fn note_change(&self, call: &Call) {
        let answers = &mut self.state.lock().answers;
        let mut drop_name = |name| _ = answers.remove(&entry_key(name));
        match call {
            Call::Unlink(name) | Call::RemoveDirectory(name) => drop_name(name),
            Call::Rename(from, to, _) => [from, to].into_iter().for_each(drop_name),
            _ => {
                return call.inodes().into_iter().for_each(|ino| {
                    answers.remove(&Key::first_of(ino));
                });
            }
        }
        answers.retain(|key, _| is_name(key));
    }

    pub(crate) fn jam(&self, duration: Duration) {
        self.state.lock().jammed_until = self.host.now() + duration;
    }

    pub(crate) fn clear(&self) {
        self.state.lock().answers.clear();
    }

    fn live(&self) -> parking_lot::MutexGuard<'_, State> {
        let (mut state, now) = (self.state.lock(), self.host.now());
        state.answers.retain(|_, (_, _, expires)| now < *expires);
        state
    }

    fn withdraw(&self, keys: Vec<Key>) -> BoxFuture<'static, ()> {
        self.state.lock().withdrawals += 1;
        // Dropping a name can block until it expires.
        let is_blocked = keys.iter().any(is_name) && self.dice.chance(0.1);
        let delay = self.dice.millis(0, if is_blocked { 1000 } else { keys.len().min(3) as u64 });
        let delay = delay.max(self.state.lock().jammed_until - self.host.now());
        let state = self.state.clone();
        let withdrawal = async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            keys.iter().for_each(|key| _ = state.lock().answers.remove(key));
        };
        withdrawal.boxed()
    }
}

impl KernelCache for Kernel {
    fn set_validity(&self, until: Moment) {
        self.state.lock().validity = until;
    }

    fn forget(&self, needed: &KeyRange, wanted: KeyRange) -> (KeyRange, BoxFuture<'static, ()>) {
        let state = self.live();
        let keys = |range| state.answers.range::<Key, KeyRange>(range).map(|(key, _)| key);
        let before = keys(wanted.start.clone()..needed.start.clone()).rfind(|key| is_name(key));
        let after = keys(needed.end.clone()..wanted.end.clone()).find(|key| is_name(key));
        let range =
            before.map_or(wanted.start, Key::successor)..after.cloned().unwrap_or(wanted.end);
        let keys = keys(range.clone()).cloned().collect();
        drop(state);
        (range, self.withdraw(keys))
    }

    fn forget_most(&self) -> (Vec<Key>, BoxFuture<'static, ()>) {
        let (mut names, attributes): (Vec<_>, _) =
            self.live().answers.keys().cloned().partition(is_name);
        names.extend_from_slice(&self.state.lock().moving);
        (names, self.withdraw(attributes))
    }
}

fn key_of(call: &Call) -> Option<Key> {
    match call {
        Call::Lookup(name) => Some(entry_key(name)),
        Call::Stat(ino) => Some(Key::first_of(*ino)),
        _ => None,
    }
}

fn entry_key((parent, name): &Name) -> Key {
    Key::new(*parent, Part::Entry(name.as_bytes()))
}

fn is_name(key: &Key) -> bool {
    matches!(key.part(), Some(Part::Entry(_)))
}
