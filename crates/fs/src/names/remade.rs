//! Directories that have been made where the store may still have an older one.
//!
//! The names in such a directory have no past of their own, and yet their paths may lead elsewhere in the store.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tarn_coordination::Transaction;
use tarn_format::{Ino, Key};

/// Those that have been saved are forgotten whenever this many more have been made.
const PRUNING_INTERVAL: usize = 256;

/// For each of them, and each new directory below one, the name whose unsaved change began that.
#[derive(Default)]
pub(super) struct Remade(Mutex<BTreeMap<Ino, Key>>);

impl Remade {
    /// Notes that `transaction`, which is confirmed, makes `directory` under `name`.
    pub(super) fn note(&self, transaction: &Transaction<'_>, name: &Key, directory: Ino) {
        let Some(unsaved) = self.unsaved_on_path(transaction, name) else { return };
        let mut remade = self.0.lock();
        if remade.len().is_multiple_of(PRUNING_INTERVAL) {
            remade.retain(|_, name| !transaction.is_key_saved(name));
        }
        remade.insert(directory, unsaved);
    }

    /// `name`, or one above it, if that has an unsaved change and the store may still have what it named before.
    pub(super) fn unsaved_on_path(&self, transaction: &Transaction<'_>, name: &Key) -> Option<Key> {
        let remade = self.0.lock();
        let mut names = [name].into_iter().chain(remade.get(&name.ino()));
        names.find(|name| !transaction.is_key_saved(name)).cloned()
    }
}
