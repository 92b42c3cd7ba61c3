//! Taking the leases that a change of a name will need, before its caller holds a lock that others wait for.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tarn_format::{Entry, Ino, Key, Kind};

use super::Names;
use crate::{inode, marks};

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
    /// Whether a change is likely to lack its leases, even where this mount has shared ones.
    pub fn may_lack_leases(&self) -> bool {
        self.context.mount.has_rivals()
    }

    /// Takes the leases for making `name` or, if it `is_taken` away, for moving or removing it. It changes nothing.
    /// Returns whether the name exists, if it has found that out.
    ///
    /// Many callers that each asked for one hot name would only take it from each other's mounts. So one prepares a name
    /// at a time, and none a name that is to be replaced.
    pub async fn prepare(&self, parent: Ino, name: &[u8], is_taken: bool) -> Option<bool> {
        let key = inode::entry_key(parent, name).ok()?;
        if self.context.options.read_only || !self.preparing.0.lock().insert(key.clone()) {
            return None;
        }
        let _turn = Turn(&self.preparing, &key);
        let prepared = self.context.inspect(|transaction| {
            if !is_taken && transaction.glimpse::<Entry>(&key)?.is_some() {
                return Ok(true);
            }
            transaction.claim(&key);
            let entry = transaction.get::<Entry>(&key)?;
            if let Some(entry) = entry.filter(|_| is_taken) {
                transaction.claim(&Key::first_of(entry.ino));
                if entry.kind == Kind::File {
                    marks::load(transaction, entry.ino)?;
                }
            }
            Ok(entry.is_some())
        });
        // The change itself meets whatever has gone wrong.
        prepared.await.ok()
    }
}
