//! Signs, by which a mount tells the others that one of its handles relies on a file's not being changed.
//!
//! A sign is a shared lock on a byte that no program can lock. No program knows of it either, so it is no stake: a long stall
//! ends it, and fails nothing. Whoever posts one must therefore be safe without it.

use tarn_coordination::Transaction;
use tarn_format::{Ino, LockFamily};

use super::table::Locks;
use super::{FileLocks, LockRequest};
use crate::{Handle, Result};

const BYTE: u64 = 1 << 63;

impl FileLocks {
    /// Posts a sign on `ino`. Call [`Self::remove_sign`] even if this fails.
    pub async fn post_sign(&self, ino: Ino, handle: Handle) -> Result<()> {
        let post = |transaction: &mut Transaction<'_>| {
            let mut locks = Locks::load(transaction, ino, sign_of(handle))?;
            locks.within_limit(&self.held, ino, Locks::add_requested)?;
            locks.store(transaction, ino);
            transaction.allow_loss();
            Ok(())
        };
        self.context.mount.transact(post).await
    }

    /// Removes the sign of `handle`, if it has one.
    pub async fn remove_sign(&self, ino: Ino, handle: Handle) -> Result<()> {
        let remove = |transaction: &mut Transaction<'_>| {
            let mut locks = Locks::load(transaction, ino, sign_of(handle))?;
            if locks.owner_holds_any() {
                locks.remove_requested();
                locks.store(transaction, ino);
                transaction.allow_loss();
            }
            Ok(())
        };
        self.context.mount.transact(remove).await
    }

    /// Whether any handle but `own` has a sign on `ino`.
    pub async fn has_sign(&self, ino: Ino, own: Handle) -> Result<bool> {
        let request = LockRequest { exclusive: true, ..sign_of(own) };
        Ok(self.lasting_conflict(ino, request).await?.is_some())
    }
}

fn sign_of(handle: Handle) -> LockRequest {
    LockRequest {
        owner: handle.0,
        pid: 0,
        family: LockFamily::Range,
        exclusive: false,
        excludes_other_mounts: false,
        first: BYTE,
        last: BYTE,
    }
}
