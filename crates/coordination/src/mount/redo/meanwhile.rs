//! What programs on other mounts did with the tree while it lacked this writer's changes.
//!
//! Those changes had returned, so nothing that began afterwards may suffer from their coming late. A
//! change conflicts if it would take a name from a file that has been opened for writing, move a
//! directory below which something has been written, or move appends that have been read. And new bytes are dated afresh if the old ones
//! have been read, so that whatever was built from those is older.

use std::collections::{BTreeMap, BTreeSet};

use tarn_format::{Attributes, Entry, Ino, Key, Kind, Part, Time, Value};

use super::Change;
use super::ties::destinations;
use super::times::postpone;
use crate::message::Use;
use crate::mount::record::Record;
use crate::mount::transaction::{Incomplete, Transaction};

/// For the names that a change gives, the inodes to which their paths led on other mounts.
pub(in crate::mount) type Namesakes = BTreeMap<Key, Ino>;

#[derive(Default)]
pub(in crate::mount) struct Meanwhile {
    uses: BTreeSet<(Ino, Use)>,
    /// Whether a steward that knew of some reads has gone.
    has_unknown_reads: bool,
    /// The inodes that have been made again. Nobody else can have used them.
    remade: BTreeSet<Ino>,
    /// The names under which others have read what is no longer there.
    stale_names: BTreeSet<Key>,
    /// The first directory or link that has been taken from each name.
    vacated: BTreeMap<Key, Entry>,
    /// The namesake of each directory that has been given a name.
    predecessors: BTreeMap<Ino, Ino>,
    /// The inodes whose times may differ from those that the later changes found.
    redated: BTreeSet<Ino>,
}

impl Meanwhile {
    pub(in crate::mount) fn note_uses(&mut self, uses: Vec<(Ino, Use)>) {
        self.uses.extend(uses);
    }

    pub(in crate::mount) fn note_unknown_reads(&mut self) {
        self.has_unknown_reads = true;
    }

    /// Whether `change` would take away what another mount has written, or is about to.
    pub(super) fn is_undone_by(&self, change: &Change) -> bool {
        change.names().filter_map(|(_, old, _)| old).any(|old| match old.kind {
            Kind::Directory => change.moves(old) && self.was_written(old.ino),
            // A commit shows in the premises, and a mount that still has the file open tells each steward.
            _ => self.was_written(old.ino),
        })
    }

    /// Whether `change` could undo writes of which nothing is known. Only a move of a directory can.
    pub(super) fn needs_all_writes(&self, change: &Change) -> bool {
        let mut old = change.names().filter_map(|(_, old, _)| old);
        old.any(|it| {
            it.kind == Kind::Directory && change.moves(it) && !self.remade.contains(&it.ino)
        })
    }

    /// Whether `change` takes a path through which others may have opened or locked a file.
    pub(super) fn needs_all_opens(&self, change: &Change) -> bool {
        let mut old = change.names().filter_map(|(_, old, _)| old);
        // A directory that is removed is empty.
        old.any(|it| {
            (it.kind != Kind::Directory || change.moves(it)) && !self.remade.contains(&it.ino)
        })
    }

    pub(super) fn was_written(&self, ino: Ino) -> bool {
        self.uses.contains(&(ino, Use::Write))
    }

    /// The directories whose times `change` sets, and in which others may have changed names. Writes in the root are not reported.
    pub(super) fn busy_directories_of(&self, change: &Change) -> impl Iterator<Item = Ino> {
        change.touched_directories().filter(|it| *it == Ino::ROOT || self.was_written(*it))
    }

    pub(super) fn was_followed(&self, link: Ino) -> bool {
        self.uses.contains(&(link, Use::Follow))
    }

    pub(super) fn locked_at_or_below(&self, ino: Ino) -> impl Iterator<Item = Ino> {
        let uses = self.uses.range((ino, Use::Lock(Ino(0)))..=(ino, Use::Lock(Ino(u64::MAX))));
        uses.filter_map(|(_, how)| if let Use::Lock(file) = how { Some(*file) } else { None })
    }

    pub(super) fn is_redated(&self, ino: Ino) -> bool {
        self.redated.contains(&ino)
    }

    /// The namesakes in `change`. A tree that was only moved aside still has its names, so those are looked up.
    pub(super) fn namesakes(
        &self,
        change: &Change,
        reader: &mut Transaction<'_>,
    ) -> Result<Namesakes, Incomplete> {
        let mut namesakes = Namesakes::new();
        for (name, old, new) in change.names() {
            let Some(new) = new else { continue };
            let known = self.as_others_know(name);
            let former = match self.vacated.get(&known) {
                // A lease would make this a premise, and the change does not depend on it.
                None if known != *name => reader.glimpse(&known)?.or(old),
                vacated => vacated.copied().or(old),
            };
            let namesake = match former {
                Some(Entry { ino: link, kind: Kind::Symlink })
                    if new.kind == Kind::Directory && self.may_have_been_read(link) =>
                {
                    destinations(known.ino(), link, reader)?.pop()
                }
                former => former.map(|it| it.ino),
            };
            namesakes.extend(namesake.map(|ino| (name.clone(), ino)));
        }
        Ok(namesakes)
    }

    /// Dates from `now` the files that `change` would otherwise make look too old.
    pub(super) fn redate(
        &self,
        change: &Change,
        namesakes: &Namesakes,
        record: &mut Record,
        now: Time,
    ) {
        for ino in self.outdated_by(change, namesakes) {
            record.edit_attributes(ino, |attributes| {
                let changed = postpone(attributes.changed, now);
                attributes.modified = if attributes.changed < now { changed } else { now };
                attributes.changed = changed;
            });
        }
    }

    pub(super) fn note_redone(&mut self, change: &Change, namesakes: &Namesakes) {
        let outdated: Vec<_> =
            self.outdated_by(change, namesakes).chain(self.busy_directories_of(change)).collect();
        self.redated.extend(outdated);
        let stale: Vec<_> = self.stale_names_of(change, namesakes).collect();
        for (name, successor) in stale {
            self.stale_names.insert(name.clone());
            self.uses.extend(successor.map(|file| (file, Use::Read)));
        }
        for (name, old, new) in change.names() {
            if let Some(old) = old
                && matches!(old.kind, Kind::Directory | Kind::Symlink)
                && !self.remade.contains(&old.ino)
            {
                self.vacated.entry(self.as_others_know(name)).or_insert(old);
            }
            let directory = new.filter(|it| it.kind == Kind::Directory).map(|it| it.ino);
            self.predecessors.extend(directory.zip(namesakes.get(name).copied()));
        }
        let keys = change.record.changes.keys();
        let inodes = keys.filter(|key| key.part() == Some(Part::Attributes));
        self.remade.extend(inodes.filter(|key| change.found(key).is_none()).map(Key::ino));
    }

    fn outdated_by(&self, change: &Change, namesakes: &Namesakes) -> impl Iterator<Item = Ino> {
        change.record.dated.iter().copied().filter(|&ino| {
            let key = Key::first_of(ino);
            let stamp = |bytes: &bytes::Bytes| {
                Attributes::decode(bytes).ok().map(|it| (it.version, it.modified))
            };
            let after = change.record.changes.get(&key).and_then(Option::as_ref);
            let is_rewritten =
                change.found(&key).is_some_and(|it| stamp(it) != after.and_then(stamp));
            (is_rewritten && self.may_have_been_read(ino))
                || self
                    .stale_names_of(change, namesakes)
                    .any(|(_, successor)| successor == Some(ino))
        })
    }

    /// The names in `change` whose old meaning others have relied on, each with the file that it now names.
    fn stale_names_of<'a>(
        &self,
        change: &'a Change,
        namesakes: &Namesakes,
    ) -> impl Iterator<Item = (&'a Key, Option<Ino>)> {
        let stale = change.names().filter(|(name, old, new)| {
            // That a name is absent is learnt by listing its directory.
            let seen = old.map_or(name.ino(), |entry| entry.ino);
            let namesake = namesakes.get(name).filter(|it| new.is_some_and(|new| new.ino != **it));
            self.stale_names.contains(name)
                || self.stale_names.contains(&self.as_others_know(name))
                || self.may_have_been_read(seen)
                || namesake.is_some_and(|it| self.may_have_been_read(*it))
        });
        stale.map(|(name, _, new)| (name, new.filter(|it| it.kind == Kind::File).map(|it| it.ino)))
    }

    /// The name to which the path of `name` led on other mounts. That differs if its directory has been made anew.
    fn as_others_know(&self, name: &Key) -> Key {
        match (self.predecessors.get(&name.ino()), name.part()) {
            (Some(directory), Some(part)) => Key::new(*directory, part),
            _ => name.clone(),
        }
    }

    fn may_have_been_read(&self, ino: Ino) -> bool {
        self.uses.contains(&(ino, Use::Read))
            || (self.has_unknown_reads && !self.remade.contains(&ino))
    }
}
