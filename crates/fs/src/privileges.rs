//! What a program loses when its bytes change: its set-id bits, and its capabilities.
//!
//! They go in the commit of those bytes. Another mount may have set them since the write, for the
//! bytes that it could see, and the new ones must never be shown with them.

use tarn_coordination::Transaction;
use tarn_format::{Attributes, Ino, Key, Part};

use crate::Result;

/// The name of the extended attribute that holds a program's capabilities.
pub const CAPABILITIES: &[u8] = b"security.capability";

const SET_GROUP: u16 = libc::S_ISGID as u16;
const GROUP_EXECUTES: u16 = libc::S_IXGRP as u16;

/// The privileges that a file's staged writes take from it.
///
/// This mount shows the new bytes, so a mode that it sets after the writes stays. But only just that does, since
/// another mount may have replaced it with something that was meant for the old bytes.
#[derive(Clone, Default)]
pub(crate) struct LostPrivileges {
    pub(crate) set_id_bits: u16,
    pub(crate) capabilities: bool,
    /// The owner, group and mode that a later `chmod` on this mount gave the file.
    later_mode: Option<(u32, u32, u16)>,
}

impl LostPrivileges {
    /// Notes another write, which takes the capabilities and these bits.
    pub(crate) fn note_write(&mut self, set_id_bits: u16) {
        self.set_id_bits |= set_id_bits;
        self.later_mode.take_if(|_| set_id_bits != 0);
        self.capabilities = true;
    }

    pub(crate) fn note_mode_set(&mut self, file: &Attributes) {
        self.later_mode = Some((file.uid, file.gid, file.mode));
    }

    /// A writer who has lost any bit can keep set-group-id only while that grants nothing.
    pub(crate) fn show_in(&self, attributes: &mut Attributes) {
        if self.later_mode == Some((attributes.uid, attributes.gid, attributes.mode)) {
            return;
        }
        attributes.mode &= !self.set_id_bits;
        if self.set_id_bits != 0 && attributes.mode & GROUP_EXECUTES != 0 {
            attributes.mode &= !SET_GROUP;
        }
    }
}

pub(crate) fn drop_capabilities(transaction: &mut Transaction<'_>, ino: Ino) -> Result<()> {
    let key = Key::new(ino, Part::Xattr(CAPABILITIES));
    if transaction.get_bytes(&key)?.is_some() {
        transaction.delete(key);
    }
    Ok(())
}
