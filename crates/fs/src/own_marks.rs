//! What this mount remembers of the [marks] of the files that it writes, so as not to read them at every write.
//!
//! The key is the truth. Only a loss is ever known here first, and it counts as part of the key until it is there.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tarn_coordination::{Life, Stint, Transaction};
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::{Attributes, Ino, Key, Reason, UnsavedMark};
use tokio::sync::Notify;

use crate::{Result, marks};

#[derive(Default)]
pub(crate) struct OwnMarks {
    files: Mutex<BTreeMap<Ino, Own>>,
    /// The files whose keys are to be brought up to date, with no call waiting for that.
    due: Mutex<BTreeSet<Ino>>,
    pub(crate) has_due: Notify,
    estate: Estate,
}

#[derive(Clone, Default, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Own {
    #[n(0)] pub(crate) life: Life,
    /// Whether the key may have a mark for this mount's staged changes.
    #[n(1)] pub(crate) has_staged: bool,
    /// The same for its mappings.
    #[n(2)] pub(crate) has_mapped: bool,
    #[n(3)] pub(crate) untold: Option<Untold>,
    /// Whether the key had a loss when this mount last looked, or another mount has only built on one of this mount's.
    #[n(4)] pub(crate) has_loss: bool,
    /// The last version of the file that is known to lack those changes.
    #[n(5)] pub(crate) version: u64,
    /// The reasons that it surely has. Other mounts remove those of a writer that is at work only if another still covers them.
    #[cbor(skip)] known: Option<(Stint, Vec<Reason>)>,
}

/// Losses that the key does not show yet.
#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Untold {
    #[n(0)] count: u64,
    /// Of the changes for which the key has this mount's marks, unless another mount has since written the file afresh.
    #[n(1)] is_marked: bool,
    /// Of appends that had no mark.
    #[n(2)] has_appends: bool,
    #[n(3)] has_stores: bool,
    /// The versions that lack commits which a lapse has taken. Any other has them, or has been committed since.
    #[n(4)] lacking: Vec<u64>,
}

/// A file's marks within a transaction, with this mount's untold losses among them.
pub(crate) struct Draft {
    ino: Ino,
    pub(crate) marks: Vec<UnsavedMark>,
    untold: Option<Untold>,
}

/// What a [`Draft`] has stored, to be [noted](OwnMarks::note_stored) once that stands.
pub(crate) struct Stored {
    ino: Ino,
    told: Option<Untold>,
    life: Life,
    stint: Stint,
    reasons: Vec<Reason>,
    has_loss: bool,
    /// The file's, if a loss has been told.
    version: Option<u64>,
}

impl Draft {
    pub(crate) fn add(&mut self, transaction: &Transaction<'_>, reason: Reason, is_lost: bool) {
        self.marks.push(UnsavedMark { writer: transaction.writer(), reason, is_lost });
    }

    pub(crate) fn store(self, transaction: &mut Transaction<'_>) -> Result<Stored> {
        let file: Option<Attributes> = match self.untold {
            Some(_) => transaction.get(&Key::first_of(self.ino))?,
            None => None,
        };
        let own = self.marks.iter().filter(|it| it.writer == transaction.writer() && !it.is_lost);
        let stored = Stored {
            version: file.map(|it| it.version),
            reasons: own.map(|it| it.reason).collect(),
            has_loss: self.marks.iter().any(|it| marks::is_loss(transaction, it)),
            ..Stored::of(transaction, self.ino, self.untold)
        };
        marks::store(transaction, self.ino, self.marks).map(|()| stored)
    }
}

impl Stored {
    fn of(transaction: &Transaction<'_>, ino: Ino, told: Option<Untold>) -> Self {
        let (life, stint) = (transaction.life(), transaction.stint());
        Self { ino, told, life, stint, reasons: Vec::new(), has_loss: false, version: None }
    }

    /// That of a file which `transaction` makes, and so marks.
    pub(crate) fn new_file(transaction: &Transaction<'_>, ino: Ino) -> Self {
        Self { reasons: vec![Reason::New], ..Self::of(transaction, ino, None) }
    }
}

impl Own {
    /// The marks of an earlier life bear another id, and so have become losses.
    fn carry_into(&mut self, life: Life) {
        if self.life < life {
            let has_loss = self.has_loss || self.has_staged || self.has_mapped;
            *self = Self { life, has_loss, version: self.version, ..Self::default() };
        }
    }

    fn is_empty(&self) -> bool {
        !(self.has_staged || self.has_mapped || self.has_loss) && self.untold.is_none()
    }
}

impl OwnMarks {
    pub(crate) fn new(estate: Estate) -> Self {
        Self { estate, ..Self::default() }
    }

    pub(crate) fn get(&self, ino: Ino) -> Option<Own> {
        self.files.lock().get(&ino).cloned()
    }

    pub(crate) fn files(&self) -> Vec<Ino> {
        self.files.lock().keys().copied().collect()
    }

    /// Whether the key surely has a mark of this mount's that stands for `reason`.
    pub(crate) fn covers(&self, ino: Ino, reason: Reason, stint: Option<Stint>) -> bool {
        let covers = |known: &Reason| match reason {
            Reason::Mapped | Reason::Overwritten => *known == reason,
            Reason::New | Reason::Extended => *known != Reason::Mapped,
        };
        let files = self.files.lock();
        let known = files.get(&ino).and_then(|own| own.known.as_ref());
        known.is_some_and(|(then, reasons)| Some(*then) == stint && reasons.iter().any(covers))
    }

    pub(crate) fn draft(&self, transaction: &mut Transaction<'_>, ino: Ino) -> Result<Draft> {
        let untold = (self.files.lock().get(&ino))
            .and_then(|own| own.untold.clone().filter(|_| !transaction.has_lapsed_since(own.life)));
        let mut draft =
            Draft { ino, marks: marks::load(transaction, ino)?, untold: untold.clone() };
        let Some(untold) = untold else { return Ok(draft) };
        for mark in draft.marks.iter_mut().filter(|it| it.writer == transaction.writer()) {
            mark.is_lost |= untold.is_marked && mark.reason != Reason::Mapped;
        }
        if untold.has_appends {
            draft.add(transaction, Reason::Extended, true);
        }
        if untold.has_stores {
            draft.add(transaction, Reason::Overwritten, true);
        }
        if !untold.lacking.is_empty()
            && let Some(file) = transaction.get::<Attributes>(&Key::first_of(ino))?
            && untold.lacking.contains(&file.version)
        {
            let reason = if file.size > 0 { Reason::Overwritten } else { Reason::Extended };
            draft.add(transaction, reason, true);
        }
        Ok(draft)
    }

    /// Call it before a transaction that adds a mark, since one that fails may yet take effect.
    pub(crate) fn note_marking(&self, ino: Ino, life: Life, reason: Reason) {
        self.change(ino, life, |own| match reason {
            Reason::Mapped => own.has_mapped = true,
            _ => own.has_staged = true,
        });
    }

    /// Notes that this `version` of `ino` lacks the changes that are marked or lost.
    pub(crate) fn note_version(&self, ino: Ino, version: u64) {
        if let Some(own) = self.files.lock().get_mut(&ino).filter(|own| own.version != version) {
            own.version = version;
            self.estate.put(Section::Marks, ino.0, || &*own);
        }
    }

    /// Has the next write or fault look at the key.
    pub(crate) fn doubt(&self, ino: Ino) {
        self.files.lock().entry(ino).and_modify(|own| own.known = None);
    }

    pub(crate) fn note_stored(&self, stored: Stored) {
        let Stored { ino, told, life, stint, reasons, has_loss, version } = stored;
        self.change(ino, life, |own| {
            own.untold.take_if(|untold| Some(&*untold) == told.as_ref());
            own.has_staged = reasons.iter().any(|it| *it != Reason::Mapped);
            own.has_mapped = reasons.contains(&Reason::Mapped);
            own.has_loss = has_loss;
            own.version = version.unwrap_or(own.version);
            own.known = own.untold.is_none().then_some((stint, reasons));
        });
    }

    /// Notes that what was staged in `life` has been thrown away, which `has_stores` of a mapping.
    pub(crate) fn note_discard(&self, ino: Ino, life: Life, has_stores: bool) {
        self.note_loss(ino, life, |own, untold| {
            untold.is_marked |= own.has_staged;
            untold.has_appends |= !own.has_staged && !has_stores;
            untold.has_stores |= has_stores;
        });
    }

    /// Notes that pages of a mapping have been refused.
    pub(crate) fn note_refusal(&self, ino: Ino, life: Life) {
        self.note_loss(ino, life, |_, untold| untold.has_stores = true);
    }

    /// Notes that a lapse before `life` may have taken a commit to this `version`, together with its mark.
    pub(crate) fn note_lost_commit(&self, ino: Ino, life: Life, version: u64) {
        self.note_loss(ino, life, |_, untold| untold.lacking.push(version));
    }

    fn note_loss(&self, ino: Ino, life: Life, add: impl FnOnce(&Own, &mut Untold)) {
        self.change(ino, life, |own| {
            let mut untold = own.untold.clone().unwrap_or_default();
            untold.count += 1;
            add(own, &mut untold);
            if own.life == life {
                (own.untold, own.known) = (Some(untold), None);
            }
        });
        self.note_due(ino);
    }

    /// Notes whether the key `has_loss`, and returns whether it has ceased to.
    pub(crate) fn note_look(&self, ino: Ino, life: Life, has_loss: bool) -> bool {
        self.change(ino, life, |own| std::mem::replace(&mut own.has_loss, has_loss) && !has_loss)
    }

    /// Forgets a file that has neither a name nor a handle.
    pub(crate) fn forget(&self, ino: Ino) {
        if self.files.lock().remove(&ino).is_some() {
            self.estate.remove(Section::Marks, ino.0);
        }
    }

    fn change<T>(&self, ino: Ino, life: Life, change: impl FnOnce(&mut Own) -> T) -> T {
        let mut files = self.files.lock();
        let old = files.remove(&ino);
        let (was_recorded, mut own) =
            (old.is_some(), old.unwrap_or(Own { life, ..Own::default() }));
        own.carry_into(life);
        let outcome = change(&mut own);
        if !own.is_empty() {
            self.estate.put(Section::Marks, ino.0, || &own);
            files.insert(ino, own);
        } else if was_recorded {
            self.estate.remove(Section::Marks, ino.0);
        }
        outcome
    }

    pub(crate) fn note_due(&self, ino: Ino) {
        if self.files.lock().contains_key(&ino) {
            self.due.lock().insert(ino);
            self.has_due.notify_one();
        }
    }

    pub(crate) fn take_due(&self) -> BTreeSet<Ino> {
        std::mem::take(&mut self.due.lock())
    }

    pub(crate) fn bequeath(&self) {
        for (ino, own) in &*self.files.lock() {
            self.estate.put(Section::Marks, ino.0, || own);
        }
    }

    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        let left = self.estate.take::<Own>(Section::Marks)?;
        *self.files.lock() = left.into_iter().map(|(Id(ino, _), own)| (Ino(ino), own)).collect();
        Ok(())
    }
}
