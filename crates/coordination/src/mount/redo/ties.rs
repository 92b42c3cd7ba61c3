//! What ties another mount's program to a name, though it has not written to the inode of that name.
//!
//! It may have written through a symbolic link, or hold a lock through a descriptor that only reads.
//! Either way, a change that takes the name late would undo its work.

use std::collections::VecDeque;

use tarn_format::{Attributes, Entry, Ino, Key, Kind, Part};

use super::meanwhile::Meanwhile;
use super::{Change, held};
use crate::message::Use;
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
        let mut is_broken = false;
        for (name, old, _) in change.names() {
            let Some(old) = old.filter(|it| self.may_have_had(it.ino, Use::Read)) else { continue };
            is_broken |= match old.kind {
                Kind::File => is_locked_by_another(old.ino, reader)?,
                Kind::Symlink => (destinations(name.ino(), old.ino, reader)?.into_iter())
                    .any(|destination| self.was_written(destination)),
                _ => false,
            };
        }
        Ok(is_broken)
    }
}

fn is_locked_by_another(file: Ino, reader: &mut Transaction<'_>) -> Result<bool, Incomplete> {
    let locks = held(&reader.get_bytes(&Key::new(file, Part::Locks))?);
    Ok(locks.iter().any(|lock| lock.writer != reader.writer() && reader.is_live(lock.writer)))
}

/// The inodes to which `link` in `directory` may lead. Where other mounts are mounted is not known, so
/// any beginning of an absolute path may stand for the root.
fn destinations(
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
