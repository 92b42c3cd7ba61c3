//! Where files and directories were found while another writer was absent.
//!
//! An open is two requests: a lookup, and then the open of what that found. If a lost `rm` or `mv` is made
//! again between the two, the program writes to a file that is no longer at its path, although that call
//! had returned before its own began. So such an open checks its lookup, and has the kernel start again.
//! So does any write whose path may have led through a directory or a link that has lost its name in that way.

mod passages;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tarn_coordination::{Timing, Transaction, Use};
use tarn_format::{Attributes, Entry, Ino, Key, Kind, Part, WriterId};
use tarn_host::Moment;

use self::passages::Passages;
use crate::context::Context;
use crate::limits::ANCESTORS_MAX;
use crate::{Errno, Result};

/// At least this many of the latest lookups are kept, and at most twice as many.
const LOOKUPS_MIN: usize = 1 << 15;
/// The most links that Linux follows in one path.
const LINKS_MAX: usize = 40;

/// The id of a calling thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallerId(pub u32);

impl CallerId {
    /// The id of all the threads that cannot be told apart.
    const ANONYMOUS: Self = Self(0);
}

/// Whoever is walking a path. An anonymous caller is known by the last name in its path, which it will give
/// again wherever that path then leads.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Walker(CallerId, Option<Vec<u8>>);

impl Walker {
    fn new(caller: CallerId, name: &[u8]) -> Self {
        Self(caller, (caller == CallerId::ANONYMOUS).then(|| name.to_vec()))
    }
}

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
    /// For the same reason, those whose last request has had to start again.
    restarting: BTreeSet<Walker>,
    passages: Passages,
    /// The last links that each caller has followed since it last wrote, and by which names.
    followed: BTreeMap<CallerId, VecDeque<(Ino, Key)>>,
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
        if matches!(entry.kind, Kind::Directory | Kind::Symlink)
            && (is_anybody_absent || self.has_any.load(Ordering::Relaxed))
        {
            let mut table = self.table.lock();
            table.passages.note(entry.ino, name, transaction.absent_writers().collect());
            if is_anybody_absent {
                table.noted_at = context.host.now();
                self.has_any.store(true, Ordering::Relaxed);
            }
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

    /// Whether any lookup has lately found a writer absent.
    pub(crate) fn is_active(&self) -> bool {
        self.has_any.load(Ordering::Relaxed)
    }

    /// See [`crate::Names::note_followed`].
    pub(crate) async fn note_followed(
        &self,
        context: &Context,
        caller: CallerId,
        (link, name): (Ino, Key),
    ) -> Result<()> {
        let noted = context.inspect(|transaction| {
            transaction.note_use(link, Use::Follow);
            Ok(transaction.get_bytes(&Key::first_of(link))?)
        });
        noted.await?;
        let mut table = self.table.lock();
        let links = table.followed.entry(caller).or_default();
        links.truncate(LINKS_MAX - 1);
        links.push_front((link, name));
        Ok(())
    }

    /// See [`crate::Names::confirm_lookup`]. `found_at` is where the file was last found.
    pub(crate) async fn confirm(
        &self,
        context: &Context,
        caller: CallerId,
        (file, found_at): (Ino, Option<Key>),
    ) -> Result<()> {
        if !self.is_active() {
            return Ok(());
        }
        let lookup = self.take(context, file);
        let found_at = lookup.as_ref().map(|it| it.name.clone()).or(found_at);
        let directory = found_at.as_ref().map(Key::ino);
        let walker = match found_at.as_ref().and_then(Key::part) {
            Some(Part::Entry(name)) => Walker::new(caller, name),
            _ => Walker::new(caller, &[]),
        };
        let is_moved = Box::pin(self.has_lost_path(context, &walker, directory.as_slice())).await?;
        let is_taken = match lookup {
            Some(lookup) => Box::pin(self.has_lost_name(context, file, lookup)).await?,
            None => false,
        };
        self.restart_if(is_moved || is_taken, walker)
    }

    /// See [`crate::Names::confirm_paths`].
    pub(crate) async fn confirm_paths(
        &self,
        context: &Context,
        caller: CallerId,
        directories: &[Ino],
        name: &[u8],
    ) -> Result<()> {
        if !self.is_active() {
            return Ok(());
        }
        let walker = Walker::new(caller, name);
        let is_moved = Box::pin(self.has_lost_path(context, &walker, directories)).await?;
        self.restart_if(is_moved, walker)
    }

    fn restart_if(&self, is_overtaken: bool, walker: Walker) -> Result<()> {
        let restarting = &mut self.table.lock().restarting;
        if restarting.remove(&walker) || !is_overtaken {
            return Ok(());
        }
        restarting.insert(walker);
        Err(Errno(libc::ESTALE))
    }

    /// Whether `walker` may have come to one of `directories` by a name that a redo has since taken.
    async fn has_lost_path(
        &self,
        context: &Context,
        walker: &Walker,
        directories: &[Ino],
    ) -> Result<bool> {
        let links = self.table.lock().followed.remove(&walker.0).unwrap_or_default();
        let lost = context.inspect(|transaction| {
            let (mut above, mut lost) = (Vec::new(), Vec::new());
            for &directory in directories {
                ancestry(directory, |key| {
                    above.push(key.ino());
                    Ok(transaction.get(key)?)
                })?;
            }
            let by_any_name = above.iter().map(|directory| (*directory, None));
            for (passed, used) in
                by_any_name.chain(links.iter().map(|(link, name)| (*link, Some(name))))
            {
                let is_back = |writer| transaction.is_live(writer);
                let names = self.table.lock().passages.in_doubt(passed, walker, is_back);
                for name in names.into_iter().filter(|name| used.is_none_or(|used| used == name)) {
                    if transaction.get::<Entry>(&name)?.is_none_or(|it| it.ino != passed) {
                        lost.push((passed, name));
                    }
                }
            }
            if lost.is_empty() {
                // Under these leases, a redo has either shown already or will hear of these uses.
                above.into_iter().for_each(|directory| transaction.note_use(directory, Use::Write));
            }
            Ok(lost)
        });
        let lost = lost.await?;
        let passages = &mut self.table.lock().passages;
        lost.iter().for_each(|(passed, name)| passages.note_warned(*passed, name, walker));
        Ok(!lost.is_empty())
    }

    /// Whether a redo may have come between the `lookup` of `file` and now, for the first time.
    async fn has_lost_name(&self, context: &Context, file: Ino, lookup: Lookup) -> Result<bool> {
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
        Ok(!confirmed.await? && self.table.lock().restarted.insert(lookup.name))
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
