//! What a run may ask for once it has begun, before it has members.

use super::{Batch, BatchRoot, BatchTag, Batches};
use crate::error::require;
use crate::{Errno, Handle, Result};

impl Batches {
    /// Has the run with the tag `outer` answer for the losses of `run` too, since its gate will hold their output.
    pub fn nest(&self, run: Handle, outer: BatchTag) -> Result<()> {
        let mut batches = self.running.lock();
        let inner = batches.get(&run).filter(|it| it.spell.is_some()).ok_or(Errno(libc::EINVAL))?;
        let around = batches.values().find(|it| it.tag == Some(outer) && it.spell.is_some());
        let around = around.ok_or(Errno(libc::ESRCH))?;
        let users = [around.maker.map(|it| it.user), around.shared_with];
        require(inner.maker.is_some_and(|own| users.contains(&Some(own.user))), libc::EPERM)?;
        // So no batch comes to be inside itself.
        let has_inner = batches.values().any(|it| it.outer == inner.tag);
        require(inner.outer.is_none() && inner.tag != Some(outer) && !has_inner, libc::EBUSY)?;
        batches.entry(run).and_modify(|it| (it.outer, it.is_guest) = (Some(outer), true));
        self.record(run, &batches[&run]);
        Ok(())
    }

    /// Has the syncs of the members of `run` wait at its gate, as their closes do.
    pub fn defer_syncs(&self, run: Handle) -> Result<()> {
        self.change_run(run, |it| it.defers_syncs = true)
    }

    /// Makes members of all the descendants of `keeper`, which has none yet, and of no other process.
    pub fn keep(&self, run: Handle, keeper: BatchRoot) -> Result<()> {
        let root = BatchRoot { is_keeper: true, ..keeper };
        self.change_run(run, |it| it.maker.iter_mut().for_each(|maker| maker.root = root))
    }

    /// Lets the runs of `user` be nested in `run`.
    pub fn share(&self, run: Handle, user: u32) -> Result<()> {
        self.change_run(run, |it| it.shared_with = Some(user))
    }

    pub(super) fn change_run(&self, run: Handle, change: impl FnOnce(&mut Batch)) -> Result<()> {
        let mut batches = self.running.lock();
        let batch =
            batches.get_mut(&run).filter(|it| it.spell.is_some()).ok_or(Errno(libc::EINVAL))?;
        change(batch);
        self.record(run, batch);
        Ok(())
    }

    /// Whether a process is in such a run. `tag` is called only while there is a run.
    pub fn defers_syncs_for(&self, tag: impl FnOnce() -> Option<BatchTag>) -> bool {
        let defers = |run| self.running.lock().get(&run).is_some_and(|it| it.defers_syncs);
        self.gate_of(tag).is_some_and(defers)
    }

    /// The run that holds a process's output.
    pub(super) fn gate_of(&self, tag: impl FnOnce() -> Option<BatchTag>) -> Option<Handle> {
        let tag = self.has_run().then(tag)??;
        Some(self.gated.read().get(&tag)?.0)
    }
}
