//! What an heir must know of the register, since no other mount may be there to tell it.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use tarn_estate::{Id, Section, Unreadable};
use tarn_format::Ino;

use super::{Registration, Table};
use crate::unsaved::{Arrears, Serial, Versions};

/// The versions of one file that lack writes.
#[derive(Default, PartialEq, Encode, Decode)]
#[rustfmt::skip]
struct Lacking {
    #[n(0)] staged: Option<Versions>,
    #[n(1)] lost_here: Option<Versions>,
    /// As the steward has said.
    #[n(2)] lost_anywhere: Option<Versions>,
    #[n(3)] stored: Option<Versions>,
    /// Of `lost_anywhere`.
    #[n(4)] serial: Option<Serial>,
    /// Whether that covers `lost_here`.
    #[n(5)] is_entered: Option<bool>,
    /// Another mount's last loss, even if it has ended, with the count of those by then.
    #[n(6)] heard: Option<(Versions, u64)>,
}

impl Registration {
    pub(in crate::mount) fn bequeath(&self) {
        let table = self.0.lock();
        let lost = table.losses.keys().chain(table.copy.losses.keys());
        lost.chain(table.arrears.keys())
            .chain(table.heard.keys())
            .for_each(|ino| table.record(*ino));
    }

    /// Call it before the first join: whoever waits for a predecessor's writes must hear of their loss as that wait ends.
    pub(in crate::mount) fn inherit(&self) -> Result<(), Unreadable> {
        let table = &mut *self.0.lock();
        let left = table.estate.take::<Lacking>(Section::Lacking)?;
        for (&Id(ino, _), lacking) in &left {
            table.losses.extend(lacking.lost_here.map(|it| (Ino(ino), it)));
            if let stored @ Some(_) = lacking.stored {
                let mapped =
                    Arrears { is_mapped: true, needs_asking: true, stored, ..Arrears::default() };
                table.arrears.insert(Ino(ino), mapped);
            }
            if let Some(heard @ (_, count)) = lacking.heard {
                table.heard.insert(Ino(ino), heard);
                table.heard_count = table.heard_count.max(count);
            }
            let serial = lacking.serial.unwrap_or_default();
            table.copy.losses.extend(lacking.lost_anywhere.map(|it| (Ino(ino), (it, serial))));
            if lacking.lost_here.is_some() && lacking.is_entered != Some(true) {
                table.unentered.insert(Ino(ino));
            }
        }
        let mut files = BTreeSet::from_iter(left.keys().map(|id| Ino(id.0)));
        for Id(ino, _) in table.estate.peek_ids(Section::Unsaved) {
            let staged = left.get(&ino.into()).and_then(|it| it.staged);
            table.losses.insert(Ino(ino), staged.unwrap_or_default());
            table.unentered.insert(Ino(ino));
            files.insert(Ino(ino));
        }
        files.into_iter().for_each(|ino| table.record(ino));
        Ok(())
    }
}

impl Table {
    pub(super) fn record(&self, ino: Ino) {
        let lacking = Lacking {
            staged: self.arrears.get(&ino).and_then(|it| it.staged),
            stored: self.arrears.get(&ino).and_then(|it| it.stored),
            lost_here: self.losses.get(&ino).copied(),
            lost_anywhere: self.copy.losses.get(&ino).map(|it| it.0),
            serial: self.copy.losses.get(&ino).map(|it| it.1),
            is_entered: self.losses.get(&ino).map(|_| !self.unentered.contains(&ino)),
            heard: self.heard.get(&ino).copied(),
        };
        match lacking == Lacking::default() {
            true => self.estate.remove(Section::Lacking, ino.0),
            false => self.estate.put(Section::Lacking, ino.0, || lacking),
        }
    }
}
