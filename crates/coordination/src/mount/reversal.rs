//! What takes back a change whose call has run out of time while it waited for a second copy.
//!
//! The change may already be with the keeper or in the store, so it cannot be dropped. But nobody can have acted on it
//! while its mount still has the leases under which it was made. A second change can then undo it (journal/failed-calls.md).

use bytes::Bytes;
use tarn_format::{Attributes, Ino, Key, Part, QuotaKey, Tally, Usage, Value};

use super::record::Record;
use super::view::View;

pub(super) struct Reversal {
    /// Each key, with its value before the change and after it.
    changes: Vec<(Key, Option<Bytes>, Option<Bytes>)>,
    made: Option<Ino>,
}

impl Reversal {
    /// That of `record`, which `view` has yet to take, and which may have `made` an inode.
    pub(super) fn of(record: &Record, made: Option<Ino>, view: &View) -> Option<Self> {
        let change = |(key, after): (&Key, &Option<Bytes>)| {
            let before = if Some(key.ino()) == made { None } else { view.get(key).ok()? };
            Some((key.clone(), before, after.clone()))
        };
        Some(Self { changes: record.changes.iter().map(change).collect::<Option<_>>()?, made })
    }

    /// A new inode is left as its removal would leave it, and a directory's times do not go back.
    pub(super) fn into_record(self, view: &View) -> Option<Record> {
        let mut record = Record::default();
        for (key, before, after) in self.changes {
            // Other calls may have added to a tally meanwhile.
            let now = view.get(&key).ok()?;
            let value = match key.part()? {
                _ if matches!(QuotaKey::parse(&key), Some(QuotaKey::Tally(_))) => {
                    let added = tally::<Usage>(&after)? - tally(&before)?;
                    Some((tally::<Usage>(&now)? - added).encode())
                }
                Part::Tally(_) => {
                    let mut now: Tally = tally(&now)?;
                    now.subdirectories += tally::<Tally>(&before)?.subdirectories;
                    now.subdirectories -= tally::<Tally>(&after)?.subdirectories;
                    Some(now.encode())
                }
                Part::Attributes if Some(key.ino()) == self.made => {
                    Some(Attributes { links: 0, ..Attributes::decode(&now?).ok()? }.encode())
                }
                _ if Some(key.ino()) == self.made => continue,
                _ => before,
            };
            record.changes.insert(key, value);
        }
        Some(record)
    }
}

fn tally<T: Value + Default>(value: &Option<Bytes>) -> Option<T> {
    value.as_ref().map_or(Some(T::default()), |bytes| T::decode(bytes).ok())
}
