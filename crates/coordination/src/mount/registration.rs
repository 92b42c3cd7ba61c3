//! A mount's own entries in the [register of unsaved writes](crate::unsaved), and its copy of the others'.

mod succession;

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tarn_estate::Estate;
use tarn_format::{Ino, WriterId};

use crate::message::{Sender, ToSteward, WeakSender};
use crate::unsaved::{Arrears, Notice, Register, Versions, insert_bounded};

/// So many pages are dropped within a read lease, even if all are dirty.
const PROMPT_PAGES_MAX: usize = 2048;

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
    /// Those that no steward has passed on. The others are in the copy too, and end when it says so.
    unentered: BTreeSet<Ino>,
    /// The losses that this mount has ended, until the steward says so too.
    ended: BTreeSet<Ino>,
    /// Its losses that another mount has ended, until they are taken.
    ended_elsewhere: Vec<Ino>,
    copy: Register,
    /// How many losses of other mounts this one has heard of.
    heard_count: u64,
    /// Each file's last, even if it has ended, with that count.
    heard: BTreeMap<Ino, (Versions, u64)>,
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
            arrears.pages.take_if(|_| !is_mapped);
        })
    }

    /// Notes that these `versions` lack what is stored to `ino` from now on, if it is mapped.
    pub fn note_stores(&self, ino: Ino, versions: Versions) {
        self.change(ino, |arrears| arrears.stored = arrears.is_mapped.then_some(versions));
    }

    /// Notes that the kernel has `count` pages of `ino` that could be dirty, if it is mapped. Only a doubling is news.
    pub fn note_pages(&self, ino: Ino, count: usize) {
        if count > PROMPT_PAGES_MAX {
            let pages = Some(u32::try_from(count.next_power_of_two()).unwrap_or(u32::MAX));
            self.change(ino, |it| it.pages = it.pages.max(pages).filter(|_| it.is_mapped));
        }
    }

    /// Whether another mount has done so. It may still be dropping them after its suspension.
    pub(super) fn has_many_pages_elsewhere(&self, ino: Ino) -> bool {
        let holders = self.holders(ino);
        holders.into_iter().any(|holder| self.0.lock().copy.get(holder, ino).pages.is_some())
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
        let versions = versions.and(table.losses.get(&ino));
        if table.unentered.insert(ino) | (table.losses.insert(ino, versions) != Some(versions)) {
            table.record(ino);
            table.tell(Notice::Loss(ino, Some(versions)));
        }
    }

    /// Notes a commit that has not written `ino` afresh, so that the `new` versions lack whatever the `old` one had lost.
    pub fn carry_loss(&self, ino: Ino, old: u64, new: Versions) {
        let table = &mut *self.0.lock();
        let known =
            [table.losses.get_mut(&ino), table.copy.losses.get_mut(&ino).map(|it| &mut it.0)];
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
        if table.losses.remove(&ino).is_some() | table.copy.losses.remove(&ino).is_some() {
            table.unentered.remove(&ino);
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
        table.copy.losses.get(&ino).is_some_and(|(versions, _)| versions.include(version))
            && !table.losses.contains_key(&ino)
    }

    /// A number that rises with each loss of another mount's.
    pub fn heard_count(&self) -> u64 {
        self.0.lock().heard_count
    }

    /// The versions of `ino` that lack writes which another mount has lost since that was `count`, reported or not.
    pub fn heard_since(&self, ino: Ino, count: u64) -> Option<Versions> {
        self.0.lock().heard.get(&ino).filter(|it| it.1 > count).map(|it| it.0)
    }

    /// The files that may be [lost elsewhere](Self::is_lost_elsewhere).
    pub fn lost(&self) -> Vec<Ino> {
        self.0.lock().copy.losses.keys().copied().collect()
    }

    pub(super) fn has_any_loss(&self) -> bool {
        let table = self.0.lock();
        !table.losses.is_empty() || !table.copy.losses.is_empty()
    }

    /// Every loss that this mount knows of, its own too.
    pub fn known_losses(&self) -> Vec<(Ino, Versions)> {
        let table = self.0.lock();
        let others = table.copy.losses.iter().map(|(ino, (versions, _))| (ino, versions));
        table.losses.iter().chain(others).map(|(ino, it)| (*ino, *it)).collect()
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
            Notice::Entered(ino, Some(_), _) if table.ended.contains(&ino) => return,
            Notice::Entered(ino, Some(versions), serial) => match table.losses.get(&ino) {
                Some(own) if versions.and(Some(own)) == versions => {
                    _ = table.unentered.remove(&ino)
                }
                None if table.copy.losses.get(&ino).is_none_or(|known| known.1 < serial) => {
                    table.heard_count += 1;
                    let count = table.heard_count;
                    let first = table.heard.keys().next().copied();
                    insert_bounded(&mut table.heard, ino, (versions, count));
                    // That may have made room for it.
                    first.inspect(|first| table.record(*first));
                }
                _ => {}
            },
            Notice::Entered(ino, None, _)
                if !table.ended.remove(&ino) && !table.unentered.contains(&ino) =>
            {
                let own = table.losses.remove(&ino).map(|_| ino);
                table.ended_elsewhere.extend(own);
            }
            _ => {}
        }
        table.copy.take_in(notice);
        if let Notice::Entered(ino, ..) = notice {
            table.record(ino);
        }
    }

    /// What a join as `writer` brings: all that this mount knows, and those of its losses that no steward has entered.
    pub(super) fn for_join(&self, writer: Option<WriterId>) -> (Register, Vec<(Ino, Versions)>) {
        let table = &mut *self.0.lock();
        let Table { link, arrears, joined_with, losses, unentered, copy, .. } = table;
        let mut register = copy.clone();
        if let Some((earlier, _)) = link {
            register.arrears.remove(earlier);
            if writer != Some(*earlier) {
                // What was staged under another id can never be committed.
                let staged =
                    arrears.iter_mut().filter_map(|(ino, it)| Some((*ino, it.staged.take()?)));
                for (ino, versions) in staged {
                    losses.insert(ino, versions.and(losses.get(&ino)));
                    unentered.insert(ino);
                }
                arrears.retain(|_, it| !it.is_empty());
            }
        }
        register.arrears.extend(writer.map(|writer| (writer, arrears.clone())));
        *joined_with = arrears.keys().copied().collect();
        (register, table.unentered_losses().collect())
    }

    /// Tells the steward what has changed since the join. It sends its register next.
    pub(super) fn note_welcome(&self, writer: WriterId, sender: &Sender) {
        let table = &mut *self.0.lock();
        table.link = Some((writer, sender.downgrade()));
        table.copy.arrears.clear();
        table.joined_with.extend(table.arrears.keys());
        for ino in std::mem::take(&mut table.joined_with) {
            let arrears = table.arrears.get(&ino).copied().unwrap_or_default();
            table.tell(Notice::Arrears(writer, ino, Arrears { needs_asking: true, ..arrears }));
        }
        table.ended.iter().for_each(|ino| table.tell(Notice::Loss(*ino, None)));
        table.unentered_losses().for_each(|(ino, it)| table.tell(Notice::Loss(ino, Some(it))));
    }
}

impl Table {
    fn unentered_losses(&self) -> impl Iterator<Item = (Ino, Versions)> {
        self.unentered.iter().filter_map(|ino| Some((*ino, *self.losses.get(ino)?)))
    }

    fn tell(&self, notice: Notice) {
        if let Some(sender) = self.link.as_ref().and_then(|(_, sender)| sender.upgrade()) {
            sender.send_now(&ToSteward::Unsaved(notice));
        }
    }
}
