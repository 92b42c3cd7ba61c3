//! What a thread does inside the kernel for each call on a directory's name.

use futures::FutureExt;
use tarn_fs::{Errno, Result};
use tarn_linux::dentry::NodeId;
use tarn_mirror::timing::NAME_LIFE;
use tarn_mirror::{HeldLock, Observer};

use super::calls::Caller;
use super::daemon::{self, Found};
use crate::dcache::Cached;

impl Caller {
    /// Walks through `name`, which must lead where it did at some moment of the call. A rename on this
    /// mount need not count until it returns.
    pub(crate) async fn walk(&self, name: u8) {
        let leaving = self.dcache.lock().leaving;
        let begun = self.volume.lock().names.len() - 1;
        if self.pass_gate().await.is_ok() {
            let found = self.find(name, false).await.map(|it| it.ino);
            self.log(format!("{:?} walks through {name} to {found:?}", self.thread));
            if !self.volume.lock().names[begun..].iter().any(|names| names[name as usize] == found)
                && leaving != Some((name, found))
            {
                self.fail(format!("a stale name: {name}"));
            }
        }
    }

    pub(crate) async fn rename(&self, from: u8, to: u8) -> Result<()> {
        self.pass_gate().await?;
        let _lock = self.machine.block(self.thread, self.locks.root.write()).await;
        let source = self.find(from, true).await.ok_or(Errno(libc::ENOENT))?;
        if self.find(to, true).await.is_some_and(|target| target.node == source.node) {
            return Ok(());
        }
        self.locks.held.lock().insert(self.thread, HeldLock::Directory);
        self.pass_gate().inspect(|_| _ = self.locks.held.lock().remove(&self.thread)).await?;
        self.log(format!("{:?} sends RENAME {from} {to}", self.thread));
        let answer = daemon::rename(&self.mount, self.thread, from, to);
        let answer = answer.map(|it| it.map_or_else(|errno| (Err(errno), None), |it| (Ok(()), it)));
        self.dcache.lock().leaving = Some((from, self.volume.lock().resolve(from)));
        self.machine
            .request(self.thread, answer)
            .inspect(|_| self.dcache.lock().leaving = None)
            .await?;
        self.log(format!("{:?} moves its dentry", self.thread));
        let mut dcache = self.dcache.lock();
        let moved = dcache.names.values().find(|it| it.id == source.id).copied();
        dcache.unhash(source.id);
        dcache.names.insert(to, moved.unwrap_or(source));
        Ok(())
    }

    /// A rename that the daemon has turned back already, for a reason that the mirror does not know.
    pub(crate) async fn rename_again(&self, from: u8, to: u8) {
        self.locks.second_tries.lock().insert(self.thread);
        if self.rename(from, to).await == Err(Errno(libc::ESTALE)) {
            self.fail("a second ESTALE".into());
        }
        self.locks.second_tries.lock().remove(&self.thread);
    }

    /// The check that the caller may search the root.
    async fn pass_gate(&self) -> Result<()> {
        self.log(format!("{:?} comes to the gate", self.thread));
        let answer = self.mount.confirm_names(self.thread, NodeId::ROOT);
        self.machine.request(self.thread, answer.map(|it| (it, None))).await
    }

    async fn find(&self, name: u8, has_lock: bool) -> Option<Cached> {
        let cached = self.dcache.lock().names.get(&name).copied();
        if let Some(cached) = cached {
            if cached.valid_until >= Some(self.machine.last_tick()) {
                return Some(cached);
            }
            // Checking a known name takes no lock.
            match self.look_up(name).await {
                Some(found) if found.node == cached.node => return Some(self.renew(cached, found)),
                _ => self.dcache.lock().unhash(cached.id),
            }
        }
        let locks = async {
            let root = if has_lock { None } else { Some(self.locks.root.read().await) };
            (root, self.locks.new_names[name as usize].lock().await)
        };
        let locks = self.machine.block(self.thread, locks).await;
        if self.dcache.lock().names.contains_key(&name) {
            drop(locks);
            return Box::pin(self.find(name, has_lock)).await;
        }
        let found = self.look_up(name).await?;
        // Making an inode can wait for memory.
        self.machine.block(self.thread, self.machine.delay()).await;
        let cached = self.dcache.lock().splice(name, found.node, found.ino);
        Some(self.renew(cached, found))
    }

    async fn look_up(&self, name: u8) -> Option<Found> {
        self.log(format!("{:?} sends LOOKUP {name}", self.thread));
        let answer = daemon::lookup_directory(&self.mount, self.thread, name);
        let found = self.machine.request(self.thread, answer).await;
        self.log(format!("{:?} takes {found:?}", self.thread));
        found
    }

    /// A name's life begins only now, and is rounded up.
    fn renew(&self, cached: Cached, found: Found) -> Cached {
        let valid_until =
            found.may_be_cached.then(|| self.machine.last_tick() + NAME_LIFE + self.machine.tick());
        self.dcache.lock().renew(cached.id, valid_until);
        Cached { valid_until, ..cached }
    }
}
