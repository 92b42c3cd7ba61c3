//! Taking the leases that a change of a name will need, before its caller holds a lock that others wait for.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tarn_format::{Entry, Ino, Key, Kind};

use super::Names;
use crate::{inode, marks};

/// What is about to be done to a name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Intention {
    /// It is made, if it is free.
    Make,
    /// It is moved or removed.
    Take,
    /// A rename makes it, or replaces it.
    Replace,
}

/// The names that are being prepared.
#[derive(Default)]
pub(super) struct Preparing(Mutex<BTreeSet<Key>>);

struct Turn<'a>(&'a Preparing, &'a Key);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(self.1);
    }
}

impl Names {
    /// Takes the leases for a change of `name`. It changes nothing.
    ///
    /// Many callers that each asked for one hot name would only take it from each other's mounts. So one prepares a name
    /// at a time, and those who replace one share a turn.
    pub async fn prepare(&self, parent: Ino, name: &[u8], intention: Intention) {
        let Ok(key) = inode::entry_key(parent, name) else { return };
        let (mount, is_taken) = (&self.context.mount, intention == Intention::Take);
        if self.context.options.read_only {
            return;
        }
        if !is_taken && matches!(mount.glimpse(|it| it.glimpse::<Entry>(&key)).await, Ok(Some(_))) {
            if intention == Intention::Replace && !mount.has_to_itself(&key) {
                self.turns.await_next(&self.context, key).await;
            }
            return;
        }
        if !self.preparing.0.lock().insert(key.clone()) {
            return;
        }
        let _turn = Turn(&self.preparing, &key);
        let prepared = self.context.inspect(|transaction| {
            transaction.claim(&key);
            if let Some(entry) = transaction.get::<Entry>(&key)?.filter(|_| is_taken) {
                transaction.claim(&Key::first_of(entry.ino));
                if entry.kind == Kind::File {
                    marks::load(transaction, entry.ino)?;
                }
            }
            Ok(())
        });
        // The change itself meets whatever has gone wrong.
        _ = prepared.await;
    }
}
