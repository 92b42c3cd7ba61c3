//! A mount's own entries in the [register of unsaved writes](crate::unsaved), and its copy of the others'.

mod succession;

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tarn_estate::Estate;
use tarn_format::{Ino, WriterId};

use crate::message::{Sender, ToSteward, WeakSender};
use crate::unsaved::{Arrears, Notice, Register, Versions};

/// Tells the other mounts what this one has not saved. It may be used within a transaction.
#[derive(Default)]
pub struct Registration(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// The id under which this mount was last welcomed, and that link.
    link: Option<(WriterId, WeakSender)>,
    arrears: BTreeMap<Ino, Arrears>,
    /// The files whose arrears were in the last join.
    joined_with: BTreeSet<Ino>,
    losses: BTreeMap<Ino, Versions>,
    /// The losses that this mount has ended, until the steward says so too.
    ended: BTreeSet<Ino>,
    /// Its losses that another mount has ended, until they are taken.
    ended_elsewhere: Vec<Ino>,
    copy: Register,
    estate: Estate,
}

impl Registration {
    pub(super) fn new(estate: Estate) -> Self {
        Self(Mutex::new(Table { estate, ..Table::default() }))
    }

    /// Notes that writes have been staged, which these `versions` lack.
    pub fn note_staged(&self, ino: Ino, versions: Versions, has_token: bool) {
        self.change(ino, |arrears| {
            arrears.staged = Some(versions);
            arrears.needs_asking |= !has_token;
        });
    }

    /// Notes that they are about to lose their token.
    pub fn note_tokenless(&self, ino: Ino) {
        self.change(ino, |arrears| arrears.needs_asking |= !arrears.is_empty());
    }

    /// Notes that they have been committed or discarded.
    pub fn note_unstaged(&self, ino: Ino) {
        self.change(ino, |arrears| arrears.staged = None);
    }

    /// Notes whether the kernel may have dirty pages of `ino`. Returns whether that is news.
    pub fn note_mapped(&self, ino: Ino, is_mapped: bool) -> bool {
        self.change(ino, |arrears| {
            arrears.is_mapped = is_mapped;
            arrears.needs_asking |= is_mapped;
            arrears.stored.take_if(|_| !is_mapped);
        })
    }

    /// Notes that these `versions` lack what is stored to `ino` from now on, if it is mapped.
    pub fn note_stores(&self, ino: Ino, versions: Versions) {
        self.change(ino, |arrears| arrears.stored = arrears.is_mapped.then_some(versions));
    }

    /// The files that are entered as mapped.
    pub fn mapped(&self) -> Vec<Ino> {
        self.0.lock().arrears.iter().filter(|(_, it)| it.is_mapped).map(|(ino, _)| *ino).collect()
    }

    fn change(&self, ino: Ino, change: impl FnOnce(&mut Arrears)) -> bool {
        let mut table = self.0.lock();
        let old = table.arrears.remove(&ino).unwrap_or_default();
        let mut new = old;
        change(&mut new);
        table.arrears.extend((!new.is_empty()).then_some((ino, new)));
        if let Some((writer, _)) = table.link.as_ref().filter(|_| new != old) {
            table.tell(Notice::Arrears(*writer, ino, new));
        }
        if (new.staged, new.stored) != (old.staged, old.stored) {
            table.record(ino);
        }
        new != old
    }

    /// Notes that these `versions` of `ino` lack writes which will never be saved.
    pub fn note_loss(&self, ino: Ino, versions: Versions) {
        let mut table = self.0.lock();
        table.ended_elsewhere.retain(|it| *it != ino);
        if table.losses.insert(ino, versions) != Some(versions) {
            table.record(ino);
            table.tell(Notice::Loss(ino, Some(versions)));
        }
    }

    /// Notes a commit that has not written `ino` afresh, so that the `new` versions lack whatever the `old` one had lost.
    pub fn carry_loss(&self, ino: Ino, old: u64, new: Versions) {
        let table = &mut *self.0.lock();
        let known = [table.losses.get_mut(&ino), table.copy.losses.get_mut(&ino)];
        let mut carried = None;
        for versions in known.into_iter().flatten().filter(|it| it.include(old)) {
            if !versions.include(new.version) {
                *versions = new;
                carried = Some(versions.on_top_of(carried.as_ref()));
            }
        }
        if carried.is_some() {
            table.record(ino);
            table.tell(Notice::Loss(ino, carried));
        }
    }

    /// Ends every mount's loss of `ino`, which has been reported or made up for.
    pub fn end_loss(&self, ino: Ino) {
        let mut table = self.0.lock();
        if table.losses.remove(&ino).or(table.copy.losses.remove(&ino)).is_some() {
            table.ended.insert(ino);
            table.record(ino);
            table.tell(Notice::Loss(ino, None));
        }
    }

    /// This mount's losses that another has reported or made up for, since the last call.
    pub fn take_ended(&self) -> Vec<Ino> {
        std::mem::take(&mut self.0.lock().ended_elsewhere)
    }

    /// Whether this `version` of `ino` lacks writes that another mount has lost.
    pub fn is_lost_elsewhere(&self, ino: Ino, version: u64) -> bool {
        let table = self.0.lock();
        table.copy.losses.get(&ino).is_some_and(|versions| versions.include(version))
            && !table.losses.contains_key(&ino)
    }

    /// The files for which that may be so.
    pub fn lost(&self) -> Vec<Ino> {
        self.0.lock().copy.losses.keys().copied().collect()
    }

    /// Every loss that this mount knows of, its own too.
    pub fn known_losses(&self) -> Vec<(Ino, Versions)> {
        let table = self.0.lock();
        table.losses.iter().chain(&table.copy.losses).map(|(ino, it)| (*ino, *it)).collect()
    }

    /// The other mounts with writes to `ino` that no recall would have saved.
    pub fn holders(&self, ino: Ino) -> Vec<WriterId> {
        let Table { link, copy, .. } = &*self.0.lock();
        let others = copy.arrears.keys().filter(|it| link.as_ref().is_none_or(|own| own.0 != **it));
        others.copied().filter(|writer| copy.get(*writer, ino).needs_asking).collect()
    }

    pub(super) fn hear(&self, notice: Notice) {
        let mut table = self.0.lock();
        match notice {
            Notice::Loss(ino, Some(_)) if table.ended.contains(&ino) => return,
            Notice::Loss(ino, None) if !table.ended.remove(&ino) => {
                let own = table.losses.remove(&ino).map(|_| ino);
                table.ended_elsewhere.extend(own);
            }
            _ => {}
        }
        table.copy.take_in(notice);
        if let Notice::Loss(ino, _) = notice {
            table.record(ino);
        }
    }

    /// What a join as `writer` brings: all that this mount knows, and its own losses.
    pub(super) fn for_join(&self, writer: Option<WriterId>) -> (Register, Vec<(Ino, Versions)>) {
        let Table { link, arrears, joined_with, losses, copy, .. } = &mut *self.0.lock();
        let mut register = copy.clone();
        if let Some((earlier, _)) = link {
            register.arrears.remove(earlier);
            if writer != Some(*earlier) {
                // What was staged under another id can never be committed.
                let staged =
                    arrears.iter_mut().filter_map(|(ino, it)| Some((*ino, it.staged.take()?)));
                losses.extend(staged);
                arrears.retain(|_, it| !it.is_empty());
            }
        }
        register.arrears.extend(writer.map(|writer| (writer, arrears.clone())));
        *joined_with = arrears.keys().copied().collect();
        (register, losses.clone().into_iter().collect())
    }

    /// Tells the steward what has changed since the join. It sends its register next.
    pub(super) fn note_welcome(&self, writer: WriterId, sender: &Sender) {
        let table = &mut *self.0.lock();
        table.link = Some((writer, sender.downgrade()));
        std::mem::take(&mut table.copy).losses.into_keys().for_each(|ino| table.record(ino));
        table.joined_with.extend(table.arrears.keys());
        for ino in std::mem::take(&mut table.joined_with) {
            let arrears = table.arrears.get(&ino).copied().unwrap_or_default();
            table.tell(Notice::Arrears(writer, ino, Arrears { needs_asking: true, ..arrears }));
        }
        table.ended.iter().for_each(|ino| table.tell(Notice::Loss(*ino, None)));
        table.losses.iter().for_each(|(ino, it)| table.tell(Notice::Loss(*ino, Some(*it))));
    }
}

impl Table {
    fn tell(&self, notice: Notice) {
        if let Some(sender) = self.link.as_ref().and_then(|(_, sender)| sender.upgrade()) {
            sender.send_now(&ToSteward::Unsaved(notice));
        }
    }
}
