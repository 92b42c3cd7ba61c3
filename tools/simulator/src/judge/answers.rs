//! Every answer is the one that a single machine would have given.
//!
//! The changes that survive are replayed on the reference, in order. That covers freshness, atomic
//! renames, whole commits and every byte. A mount that has seen changes which were later lost may
//! instead answer from a copy of the reference that has those too, until it has a new id. A
//! read-only mount with no steward may answer from a copy that lacks changes, until one is
//! acknowledged.

use std::collections::{BTreeMap, BTreeSet};

use tarn_format::{BatchId, Ino, WriterId};
use tarn_fs::Errno;

use super::{Life, Verdict};
use crate::chronicle::Chronicle;
use crate::history::{Answer, Call, Event, Fact, Glimpse, ProcessId, Returned};
use crate::reference::{Occasion, Reference};

struct Replay<'a> {
    chronicle: &'a Chronicle,
    truth: Reference,
    /// The tree as a mount sees it, with changes that are doomed.
    illusions: BTreeMap<ProcessId, Reference>,
    /// What each read-only mount found in the store, and the last position at which a call may
    /// begin.
    glimpses: BTreeMap<ProcessId, (Reference, usize)>,
    lost: BTreeMap<BatchId, Vec<(Occasion, &'a Returned)>>,
    /// The inodes to which each mount is carrying a change that will be lost.
    carried: BTreeSet<(ProcessId, Ino)>,
    /// When it dropped such a change. That excuses a refusal, unless the file has been opened afresh.
    deceptions: BTreeMap<(ProcessId, Ino), usize>,
    read_only_mounts: BTreeSet<ProcessId>,
    ids: BTreeMap<ProcessId, WriterId>,
    /// Nothing is undurable or unannounced any more.
    is_calm: bool,
}

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    let mut replay = Replay {
        chronicle,
        truth: Reference::new(),
        illusions: BTreeMap::new(),
        glimpses: BTreeMap::new(),
        lost: BTreeMap::new(),
        carried: BTreeSet::new(),
        deceptions: BTreeMap::new(),
        read_only_mounts: chronicle.read_only_mounts(),
        ids: BTreeMap::new(),
        is_calm: false,
    };
    // These take their snapshot at some point before they return, so they are tried at every one.
    let mut reads: Vec<_> = chronicle
        .calls()
        .filter(|(_, life, returned)| {
            matches!(returned.call, Call::Read(..))
                || replay.read_only_mounts.contains(&life.process)
        })
        .collect();
    reads.sort_by_key(|(_, _, returned)| returned.began.0);
    let (mut reads, mut unexplained) = (reads.into_iter().peekable(), Vec::new());
    let mut explained = BTreeSet::new();

    for (position, event) in chronicle.history.iter().enumerate() {
        unexplained.extend(std::iter::from_fn(|| reads.next_if(|read| read.2.began.0 <= position)));
        let is_right = |read: &mut (_, Life, _)| replay.is_right(read.1.process, read.2);
        explained.extend(unexplained.extract_if(.., is_right).map(|(position, ..)| position));
        if let Fact::Returned(returned) = &event.fact
            && !explained.contains(&position)
            && !replay.is_right(event.process, returned)
        {
            let expected = replay.truth.answer(&returned.call, Ino(0));
            return Err((position, format!("expected {expected:x?}")));
        }
        if let Fact::Glimpsed(glimpse) = &event.fact {
            let is_lost = |(&writer, &sequence)| {
                sequence > 0 && !chronicle.survives(BatchId { writer, sequence })
            };
            if glimpse.listed.iter().any(is_lost) {
                return Err((
                    position,
                    "a read-only mount showed a batch that was then lost".into(),
                ));
            }
            replay.glimpses.insert(event.process, replay.tree_of(glimpse));
        }
        replay.advance(position, event);
    }
    Ok(())
}

impl<'a> Replay<'a> {
    fn is_right(&self, process: ProcessId, returned: &Returned) -> bool {
        if matches!(returned.call, Call::Refuse(ino, _) if self.deceptions.contains_key(&(process, ino)))
        {
            return true;
        }
        let survives = returned.batch.is_some_and(|batch| self.chronicle.survives(batch));
        let illusion = self.illusions.get(&process).filter(|_| !survives);
        let glimpse = self.glimpses.get(&process).filter(|(_, until)| returned.began.0 <= *until);
        let others = illusion.into_iter().chain(glimpse.map(|(tree, _)| tree));
        [&self.truth].into_iter().chain(others).any(|tree| self.agrees(tree, returned))
    }

    /// The tree that `glimpse` should show, and where a change that it lacks is first acknowledged.
    fn tree_of(&self, glimpse: &Glimpse) -> (Reference, usize) {
        let is_shown = |change: &Returned| {
            change.batch.is_some_and(|batch| match glimpse.listed.get(&batch.writer) {
                Some(last) => batch.sequence <= *last,
                None => batch.writer < glimpse.next_writer && self.chronicle.survives(batch),
            })
        };
        let mut tree = Reference::new();
        for (position, life, change) in
            self.chronicle.calls().filter(|(_, _, change)| is_shown(change))
        {
            tree.apply(&change.call, new_inode(change), Occasion::of(life.process, position));
        }
        let acknowledgements = self.chronicle.acknowledgements();
        let missed = acknowledgements.iter().find(|(_, _, change)| !is_shown(change));
        (tree, missed.map_or(usize::MAX, |(position, ..)| *position))
    }

    fn agrees(&self, tree: &Reference, returned: &Returned) -> bool {
        let call = &returned.call;
        match (&returned.answer, tree.answer(call, new_inode(returned))) {
            // Whether it was entitled to fail is for another judge.
            (Err(Errno(libc::EIO)), _) => true,
            (Err(Errno(libc::ESTALE)), _) => call.inodes().iter().any(|it| tree.links(*it) == 0),
            (Ok(Answer::Inode(ino)), _)
                if matches!(call, Call::Make(..) | Call::Create(_)) && tree.contains(*ino) =>
            {
                false
            }
            (
                Ok(Answer::Stat { mode, links, size, modified }),
                Ok(Answer::Stat { mode: m, links: l, size: s, .. }),
            ) => {
                // A directory's link count is fresh only as of each writer's last close. A lookup's, like its time, reaches no program.
                let counts_links = (self.is_calm && modified.is_some())
                    || !tree.is_directory(call.inodes()[0])
                    || l == 0;
                *mode == m && (*links == l || !counts_links) && (size.is_none() || *size == s)
            }
            (answer, expected) => *answer == expected,
        }
    }

    fn advance(&mut self, position: usize, Event { process, fact, .. }: &'a Event) {
        match fact {
            Fact::Returned(returned @ Returned { batch: Some(batch), .. }) => {
                let occasion = Occasion::of(*process, position);
                if self.chronicle.survives(*batch) {
                    for tree in self.illusions.values_mut().chain([&mut self.truth]) {
                        tree.apply(&returned.call, new_inode(returned), occasion);
                    }
                } else {
                    self.lost.entry(*batch).or_default().push((occasion, returned));
                    self.illusion(*process).apply(&returned.call, new_inode(returned), occasion);
                }
            }
            // A read-only mount shows nothing that is not durable.
            Fact::Carried(batch) if !self.read_only_mounts.contains(process) => {
                for (occasion, returned) in self.lost.get(batch).cloned().unwrap_or_default() {
                    let (call, tree) = (&returned.call, self.illusion(*process));
                    let mut changed = [call.inodes(), vec![new_inode(returned)]].concat();
                    changed.extend(call.taken_names().iter().filter_map(|it| tree.find(it).ok()));
                    tree.apply(call, new_inode(returned), occasion);
                    self.carried.extend(changed.into_iter().map(|ino| (*process, ino)));
                }
            }
            Fact::Joined(id) => {
                self.glimpses.remove(process);
                if self.ids.insert(*process, *id) != Some(*id) {
                    self.drop_illusion(*process, position);
                }
            }
            Fact::Killed => self.drop_illusion(*process, position),
            // It keeps the lost batches that it has offered again, which may yet be lost for good.
            Fact::Resumed => {
                self.drop_illusion(*process, position);
                let own = self
                    .lost
                    .iter()
                    .filter(|(batch, _)| Some(&batch.writer) == self.ids.get(process));
                for (occasion, returned) in
                    Vec::from_iter(own.flat_map(|(_, changes)| changes.clone()))
                {
                    self.illusion(*process).apply(&returned.call, new_inode(returned), occasion);
                }
            }
            Fact::OpenedForWriting(ino, began) => {
                self.deceptions.retain(|file, at| *file != (*process, *ino) || *at >= *began);
            }
            Fact::Calm => (self.is_calm, self.illusions) = (true, BTreeMap::new()),
            _ => {}
        }
    }

    fn drop_illusion(&mut self, process: ProcessId, position: usize) {
        self.illusions.remove(&process);
        let dropped = self.carried.extract_if(.., |(carrier, _)| *carrier == process);
        self.deceptions.extend(dropped.map(|file| (file, position)));
    }

    fn illusion(&mut self, process: ProcessId) -> &mut Reference {
        self.illusions.entry(process).or_insert_with(|| self.truth.clone())
    }
}

fn new_inode(returned: &Returned) -> Ino {
    match returned.answer {
        Ok(Answer::Inode(ino)) => ino,
        _ => Ino(0),
    }
}
