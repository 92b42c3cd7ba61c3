//! Where files were found while another writer was absent.
//!
//! An open is two requests: a lookup, and then the open of what that found. If a lost `rm` or `mv` is made
//! again between the two, the program writes to a file that is no longer at its path, although that call
//! had returned before its own began. So such an open checks its lookup, and has the kernel start again.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tarn_coordination::{Timing, Transaction, Use};
use tarn_format::{Attributes, Entry, Ino, Key, Kind, WriterId};
use tarn_host::Moment;

use crate::Result;
use crate::context::Context;
use crate::errno::require;
use crate::limits::ANCESTORS_MAX;

/// At least this many of the latest lookups are kept, and at most twice as many.
const LOOKUPS_MIN: usize = 1 << 15;

#[derive(Default)]
pub(crate) struct Lookups {
    /// Spares every other lookup and open the lock.
    has_any: AtomicBool,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    newer: BTreeMap<Ino, Lookup>,
    older: BTreeMap<Ino, Lookup>,
    /// The names whose open has had to start again during this absence. The kernel does that only once,
    /// and would give a second ESTALE to the program.
    restarted: BTreeSet<Key>,
    noted_at: Moment,
}

struct Lookup {
    name: Key,
    /// A digest of the directories above, which a move of any of them changes.
    ancestry: u64,
    absent: Vec<WriterId>,
}

impl Lookups {
    /// Notes that `name` has led to `entry`.
    pub(crate) fn note(
        &self,
        context: &Context,
        transaction: &mut Transaction<'_>,
        name: &Key,
        entry: Entry,
    ) -> Result<()> {
        let is_anybody_absent = transaction.is_anybody_absent();
        if !is_anybody_absent && self.has_any.load(Ordering::Relaxed) {
            self.table.lock().restarted.clear();
        }
        if entry.kind != Kind::File || !is_anybody_absent {
            self.take(context, entry.ino);
            return Ok(());
        }
        let ancestry = ancestry(name.ino(), |key| Ok(transaction.glimpse(key)?))?;
        let absent = transaction.absent_writers().collect();
        let mut table = self.table.lock();
        if table.newer.len() >= LOOKUPS_MIN {
            table.older = std::mem::take(&mut table.newer);
        }
        table.newer.insert(entry.ino, Lookup { name: name.clone(), ancestry, absent });
        table.noted_at = context.host.now();
        self.has_any.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// See [`crate::Names::confirm_lookup`].
    pub(crate) async fn confirm(&self, context: &Context, file: Ino) -> Result<()> {
        let Some(lookup) = self.take(context, file) else { return Ok(()) };
        let confirmed = context.inspect(|transaction| {
            // Under these leases, a redo has either shown already or will hear of these uses.
            let entry: Option<Entry> = transaction.get(&lookup.name)?;
            transaction.note_use(file, Use::Write);
            let ancestry = ancestry(lookup.name.ino(), |key| {
                transaction.note_use(key.ino(), Use::Write);
                Ok(transaction.get(key)?)
            })?;
            let is_there = entry.is_some_and(|it| it.ino == file) && ancestry == lookup.ancestry;
            let has_resumed = lookup.absent.iter().any(|writer| transaction.is_live(*writer));
            Ok(is_there || !has_resumed)
        });
        let may_go_on =
            Box::pin(confirmed).await? || !self.table.lock().restarted.insert(lookup.name);
        require(may_go_on, libc::ESTALE)
    }

    fn take(&self, context: &Context, file: Ino) -> Option<Lookup> {
        let mut table = self.has_any.load(Ordering::Relaxed).then(|| self.table.lock())?;
        let (newer, older) = (table.newer.remove(&file), table.older.remove(&file));
        // Most lookups are never followed by an open, and their memory must be given back.
        if context.host.now() - table.noted_at > Timing::OPERATION_DEADLINE {
            *table = Table::default();
            self.has_any.store(false, Ordering::Relaxed);
        }
        newer.or(older)
    }
}

fn ancestry(
    mut directory: Ino,
    mut load: impl FnMut(&Key) -> Result<Option<Attributes>>,
) -> Result<u64> {
    let mut digest = DefaultHasher::new();
    for _ in 0..ANCESTORS_MAX {
        if directory == Ino::ROOT {
            break;
        }
        let Some(Attributes { parent, changed, .. }) = load(&Key::first_of(directory))? else {
            break;
        };
        (parent.0, changed).hash(&mut digest);
        directory = parent;
    }
    Ok(digest.finish())
}
