//! Leaving the batches and the runs to an heir.

use minicbor::{Decode, Encode};
use tarn_coordination::Spell;
use tarn_estate::{Id, Section, Unreadable};

use super::{Batch, BatchMaker, BatchRoot, BatchTag, Batches};
use crate::Handle;

#[derive(Encode, Decode)]
#[rustfmt::skip]
struct CommandRecord {
    #[n(0)] spell: Option<Spell>,
    #[n(1)] tag: Option<u64>,
    /// The handle and the spell of the run that gates it.
    #[n(2)] gate: Option<(u64, Spell)>,
    #[n(3)] has_lost_writes: bool,
    /// Its user, and the id of the root.
    #[n(4)] maker: Option<(u32, u32)>,
    #[n(5)] outer: Option<u64>,
    #[n(6)] has_untold_loss: Option<bool>,
    #[n(7)] defers_syncs: Option<bool>,
    #[n(8)] shared_with: Option<u32>,
    #[n(9)] root_started: Option<u64>,
    #[n(10)] is_root_keeper: Option<bool>,
    #[n(11)] has_failed_call: Option<bool>,
    #[n(12)] is_aborted: Option<bool>,
    #[n(13)] is_guest: Option<bool>,
}

/// All is recorded under the lock of `running`.
impl Batches {
    pub(super) fn record(&self, directory: Handle, batch: &Batch) {
        let gate = |tag| self.gated.read().get(&tag).map(|(run, spell)| (run.0, *spell));
        self.context.open.estate.put(Section::Command, directory.0, || CommandRecord {
            spell: batch.spell,
            tag: batch.tag.map(|BatchTag(tag)| tag),
            gate: batch.tag.and_then(gate),
            has_lost_writes: batch.has_lost_writes,
            maker: batch.maker.map(|BatchMaker { user, root }| (user, root.process)),
            outer: batch.outer.map(|BatchTag(tag)| tag),
            has_untold_loss: Some(batch.has_untold_loss),
            defers_syncs: Some(batch.defers_syncs),
            shared_with: batch.shared_with,
            root_started: batch.maker.and_then(|it| it.root.started),
            is_root_keeper: batch.maker.map(|it| it.root.is_keeper),
            is_guest: Some(batch.is_guest),
            is_aborted: Some(batch.is_aborted),
            has_failed_call: Some(batch.has_failed_call),
        });
    }

    pub(super) fn record_membership(&self, directory: Handle, batch: &Batch, handle: Handle) {
        let is_closed = || batch.unreleased.contains(&handle);
        self.context.open.estate.put(Section::Membership, Id(directory.0, handle.0), is_closed);
    }

    pub(super) fn record_end(&self, directory: Handle, batch: &Batch) {
        let estate = &self.context.open.estate;
        let _whole = estate.together();
        estate.remove(Section::Command, directory.0);
        for handle in batch.unreleased.union(&batch.opened) {
            estate.remove(Section::Membership, Id(directory.0, handle.0));
        }
    }

    pub(crate) fn bequeath(&self) {
        for (directory, batch) in &*self.running.lock() {
            self.record(*directory, batch);
            let handles = batch.unreleased.union(&batch.opened);
            handles.for_each(|handle| self.record_membership(*directory, batch, *handle));
        }
    }

    /// Fails the batches that answer for a handle whose mapping may have been stored to.
    ///
    /// The kernel drops a write-back that a daemon was reading as it was killed. It tells the file's next close or
    /// sync, but no heir, and a batch need make neither call.
    pub fn doubt_stores(&self) {
        let may_have_stored = |handle: &Handle| {
            self.context.open.handle(*handle).is_ok_and(|it| it.may_have_stored())
        };
        for (directory, batch) in &mut *self.running.lock() {
            if batch.unreleased.union(&batch.opened).any(may_have_stored) {
                batch.has_lost_writes = true;
                self.record(*directory, batch);
            }
        }
    }

    /// Call this once the handles have been inherited.
    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        let (open, mut batches) = (&self.context.open, self.running.lock());
        let commands = open.estate.take::<CommandRecord>(Section::Command)?;
        for (&Id(number, _), record) in &commands {
            let &CommandRecord { spell, tag, gate, has_lost_writes, maker, outer, .. } = record;
            let has_untold_loss = record.has_untold_loss.unwrap_or_default();
            let (started, is_keeper) = (record.root_started, record.is_root_keeper == Some(true));
            let root = |process| BatchRoot { process, started, is_keeper };
            let maker = maker.map(|(user, process)| BatchMaker { user, root: root(process) });
            let (directory, tag, outer) = (Handle(number), tag.map(BatchTag), outer.map(BatchTag));
            let _slot = Some(self.shares.inherit(maker.map(|it| it.user)));
            batches.insert(
                directory,
                Batch {
                    spell,
                    maker,
                    tag,
                    outer,
                    defers_syncs: record.defers_syncs.unwrap_or_default(),
                    shared_with: record.shared_with,
                    has_lost_writes,
                    has_untold_loss,
                    is_guest: record.is_guest.unwrap_or_default(),
                    is_aborted: record.is_aborted.unwrap_or_default(),
                    has_failed_call: record.has_failed_call.unwrap_or_default(),
                    _slot,
                    _live: spell.map(|_| self.context.mount.count_run()),
                    ..Batch::default()
                },
            );
            let gate = gate.filter(|(run, _)| commands.contains_key(&Id::from(*run)));
            let gate = gate.map(|(run, spell)| (Handle(run), spell));
            self.change_gated(|gated| gated.extend(tag.zip(gate)));
            if let Ok(run) = open.handle(directory) {
                open.openers(|openers| openers.note_run(directory, run.file.ino));
            }
        }
        for (Id(directory, handle), is_closed) in open.estate.take(Section::Membership)? {
            if let Some(Batch { unreleased, opened, .. }) = batches.get_mut(&Handle(directory)) {
                if is_closed { unreleased } else { opened }.insert(Handle(handle));
            }
        }
        self.count_ended(&batches);
        Ok(())
    }
}
