//! What ties another mount's program to a name, though it has not written to the inode of that name.
//!
//! It may have written through a symbolic link, or have taken a lock, there or below, through a descriptor
//! that only reads. Either way, a change that takes the name late would undo its work.

use std::collections::VecDeque;

use tarn_format::{Attributes, Entry, Ino, Key, Kind, Part, WriterId};

use super::Change;
use super::locks::held;
use super::meanwhile::Meanwhile;
use crate::mount::transaction::{Incomplete, Transaction};

/// The most links that Linux follows in one path.
const LINKS_MAX: usize = 40;

impl Meanwhile {
    /// Whether `change` would take a name to which another mount's program has become tied.
    pub(super) fn breaks_tie(
        &self,
        change: &Change,
        reader: &mut Transaction<'_>,
    ) -> Result<bool, Incomplete> {
        let mut is_broken = self.lock_holders(change, reader)?.iter().any(|it| reader.is_live(*it));
        for (name, old, _) in change.names() {
            if let Some(link) = old.filter(|old| self.was_followed(old.ino)) {
                is_broken |= (destinations(name.ino(), link.ino, reader)?.into_iter())
                    .any(|destination| self.was_written(destination));
            }
        }
        Ok(is_broken)
    }

    /// Whether it would if a suspended mount came back, and so kept its lock.
    pub(super) fn may_break_tie(
        &self,
        change: &Change,
        reader: &mut Transaction<'_>,
    ) -> Result<bool, Incomplete> {
        Ok(self.lock_holders(change, reader)?.iter().any(|it| reader.is_suspended(*it)))
    }

    /// The other writers with locks on the files that were locked meanwhile, and whose paths `change` takes.
    fn lock_holders(
        &self,
        change: &Change,
        reader: &mut Transaction<'_>,
    ) -> Result<Vec<WriterId>, Incomplete> {
        let mut holders = Vec::new();
        // A directory that is removed is empty, so whatever was locked in it has been judged.
        let taken = change.names().filter_map(|(_, old, _)| old);
        for old in taken.filter(|old| old.kind != Kind::Directory || change.moves(*old)) {
            for file in self.locked_at_or_below(old.ino) {
                let locks = held(&reader.get_bytes(&Key::new(file, Part::Locks))?);
                holders.extend(locks.iter().map(|lock| lock.writer));
            }
        }
        holders.retain(|holder| *holder != reader.writer());
        Ok(holders)
    }
}

/// The inodes to which `link` in `directory` may lead. Where other mounts are mounted is not known, so
/// any beginning of an absolute path may stand for the root. The shortest such beginning comes last.
pub(super) fn destinations(
    directory: Ino,
    link: Ino,
    reader: &mut Transaction<'_>,
) -> Result<Vec<Ino>, Incomplete> {
    let mut walks = vec![(Entry { ino: link, kind: Kind::Symlink }, directory, VecDeque::new())];
    let (mut found, mut links) = (Vec::new(), 0);
    while let Some((entry, directory, mut rest)) = walks.pop() {
        if entry.kind == Kind::Symlink {
            links += 1;
            let target = reader.get_bytes(&Key::new(entry.ino, Part::Target))?;
            let Some(target) = target.filter(|_| links <= LINKS_MAX) else { continue };
            let names = || target.split(|byte| *byte == b'/').filter(|name| !name.is_empty());
            let starts = match target.starts_with(b"/") {
                true => (0..names().count()).map(|skipped| (Ino::ROOT, skipped)).collect(),
                false => vec![(directory, 0)],
            };
            for (start, skipped) in starts {
                let names = names().skip(skipped).map(|name| target.slice_ref(name));
                let path = names.chain(rest.iter().cloned()).collect();
                walks.push((Entry { ino: start, kind: Kind::Directory }, start, path));
            }
        } else if let Some(name) = rest.pop_front() {
            let next = match &name[..] {
                b"." => Some(entry),
                b".." => (reader.get::<Attributes>(&Key::first_of(entry.ino))?)
                    .map(|attributes| Entry { ino: attributes.parent, ..entry }),
                name => reader.get(&Key::new(entry.ino, Part::Entry(name)))?,
            };
            walks.extend(next.map(|next| (next, entry.ino, rest)));
        } else {
            found.push(entry.ino);
        }
    }
    Ok(found)
}
