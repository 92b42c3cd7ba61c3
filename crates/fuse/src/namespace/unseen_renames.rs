//! Keeping the kernel from granting an unseen caller's rename by itself.
//!
//! It would, if it found one file under both names (`rename_race.rs`). Such callers cannot be told apart, but a rename
//! holds the directory's lock. So **they are shown a file that has moved only once that lock is seen to be free.**

use std::os::fd::BorrowedFd;
use std::sync::Arc;

use tarn_fs::{Errno, Result, Stat};
use tarn_linux::dentry::Dentry;
use tarn_linux::own_calls::{NAME_BYTES, step};
use tarn_linux::threads::Thread;
use tokio::time::timeout;

use super::Namespace;
use super::moves::Obstacle;
use crate::timing::UNSEEN_RENAME_PATIENCE;

/// A file with more hard links counts as having moved.
const NAMES_MAX: usize = 8;

impl Namespace {
    /// Fails if the unseen `caller`, which has `found` a file at `dentry`, may be a rename that has it under another name.
    pub(super) async fn refuse_unseen_rename(
        self: &Arc<Self>,
        caller: Thread,
        dentry: &Dentry,
        found: &Stat,
    ) -> Result<()> {
        let file = found.ino;
        let Some(shown) = self.nodes.show_to_unseen(file, dentry) else { return Ok(()) };
        if self.are_links(&shown.names, found).await {
            let names = [&shown.names[..], std::slice::from_ref(dentry)].concat();
            if self.nodes.replace_shown(file, &shown, names) {
                return Ok(());
            }
        }
        let (nodes, names) = (self.nodes.clone(), vec![dentry.clone()]);
        // This goes on after a refusal, and has the lock before the call's second try does.
        let look = move |directory: BorrowedFd<'_>| {
            // The kernel has no such name, and so needs the lock to look for it.
            drop(step(directory, &[b'-'; NAME_BYTES + 2]));
            nodes.replace_shown(file, &shown, names);
        };
        let looked =
            timeout(UNSEEN_RENAME_PATIENCE, self.call(caller, dentry.directory, || false, look))
                .await;
        let is_locked = matches!(looked, Err(_) | Ok(Err(Obstacle::Lock)));
        match is_locked && self.nodes.show_to_unseen(file, dentry).is_some() {
            true => Err(Errno(libc::ESTALE)),
            false => Ok(()),
        }
    }

    /// Whether all `names` lead to `file` too, and not because it has moved back since.
    async fn are_links(&self, names: &[Dentry], file: &Stat) -> bool {
        let is_same = |it: Stat| it.ino == file.ino && it.attributes == file.attributes;
        for name in names {
            if !self.find(name).await.is_ok_and(is_same) {
                return false;
            }
        }
        names.len() < NAMES_MAX.min(file.attributes.links as usize)
    }
}
