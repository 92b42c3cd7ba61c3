//! The earlier modes and owners of an inode, by which the kernel may have allowed a call that has
//! not yet ended.

use minicbor::{Decode, Encode};
use tarn_format::Attributes;

const REMEMBERED_MAX: usize = 8;

/// The attributes that decide who may do what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Protection {
    /// The permission, set-id and sticky bits.
    #[n(0)] pub mode: u16,
    /// The owner.
    #[n(1)] pub uid: u32,
    /// The group.
    #[n(2)] pub gid: u32,
}

/// Each protection, with the last change that replaced it. `None` stands for any that did not fit.
#[derive(Default)]
pub(super) struct Former(Vec<(Option<Protection>, u64)>);

impl Former {
    pub(super) fn add(&mut self, protection: Protection, replaced_by: u64) {
        self.0.retain(|(other, _)| *other != Some(protection));
        if self.0.len() == REMEMBERED_MAX {
            self.0.remove(0);
            self.0[0].0 = None;
        }
        self.0.push((Some(protection), replaced_by));
    }

    /// Forgets those that were replaced by a change which `is_final`.
    pub(super) fn forget(&mut self, is_final: impl Fn(u64) -> bool) {
        self.0.retain(|(_, replaced_by)| !is_final(*replaced_by));
    }

    pub(super) fn all(&self, holds: impl Fn(Protection) -> bool) -> bool {
        self.0.iter().all(|(protection, _)| protection.is_some_and(&holds))
    }
}

impl From<&Attributes> for Protection {
    fn from(&Attributes { mode, uid, gid, .. }: &Attributes) -> Self {
        Self { mode, uid, gid }
    }
}
