//! What programs asked and were told, in the order in which it took effect.
//!
//! A change takes effect when it is made, though its call may then wait for a second copy. So it is
//! recorded there, and any other call in the poll in which it returns. On one thread that is the only
//! serial order that needs checking, and nothing is searched for.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tarn_format::{BatchId, Ino, Kind, Time, WriterId};
use tarn_fs::{Error, RenameMode};

/// One run of the daemon. A node that mounts again does so as a new process.
pub(crate) type ProcessId = usize;

/// A directory, and a name in it.
pub(crate) type Name = (Ino, String);

/// Stands for the mode that an inode had before its last change of mode.
pub(crate) const EARLIER_MODE: u16 = u16::MAX;

/// A request, with the inodes that it names already looked up.
#[derive(Clone, Debug)]
pub(crate) enum Call {
    Make(Name, Kind),
    /// Makes a file and opens it for writing.
    Create(Name),
    Link(Ino, Name),
    Unlink(Name),
    RemoveDirectory(Name),
    Rename(Name, Name, RenameMode),
    SetMode(Ino, u16),
    /// All of a file's staged edits. It is no program's call, but comes within one, or at a recall.
    Commit(Ino, Vec<Staged>),
    /// Finding that a file's staged edits conflict with another mount's commit, and dropping them.
    Refuse(Ino, Vec<Staged>),
    /// The close and the fsync that tell a program of that.
    Report(Ino),
    Lookup(Name),
    Stat(Ino),
    List(Ino),
    Open(Ino),
    /// All of an open file, with these edits staged.
    Read(Ino, Vec<Staged>),
    /// An edit of an open file, which has no effect until its commit.
    Stage(Ino, Edit),
    /// Has a file's staged edits committed, if a recall has not yet.
    Flush(Ino),
    /// By this owner.
    Lock(Ino, u64),
    Unlock(Ino, u64),
    /// The wait that ends a close.
    Settle(Cover),
    Sync(Cover),
    CollectGarbage,
    Mount,
    Unmount,
}

/// What a close or an fsync answers for, as positions in the history.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cover {
    pub(crate) ino: Ino,
    pub(crate) is_writable: bool,
    /// When its file was opened.
    pub(crate) opened: usize,
    /// All of the mount's changes before this one: those up to a file's commit, or all so far.
    pub(crate) before: usize,
}

/// A change to a file's bytes.
#[derive(Clone, Debug)]
pub(crate) enum Edit {
    Write(u64, Data),
    Append(Data),
    Truncate(u64),
    Punch(u64, u64),
}

/// An edit that its mount has accepted.
#[derive(Clone, Debug)]
pub(crate) struct Staged {
    pub(crate) edit: Edit,
    pub(crate) maker: ProcessId,
    /// Where in the history its call returned.
    pub(crate) at: usize,
    /// It knew of every commit before this position.
    pub(crate) looked_at: usize,
}

/// What a call returned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    Done,
    Inode(Ino),
    /// `size` is left out while the mount has writes to the file staged.
    Stat {
        mode: u16,
        links: u32,
        size: Option<u64>,
        modified: Option<Time>,
    },
    Names(Vec<(String, Ino)>),
    Content(Data),
}

/// Bytes that print briefly.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Data(pub(crate) Bytes);

/// A call that has taken effect.
#[derive(Clone, Debug)]
pub(crate) struct Returned {
    pub(crate) call: Call,
    pub(crate) answer: Result<Answer, Error>,
    /// How many events there were when it began, and the time.
    pub(crate) began: (usize, Duration),
    /// The batch that took its change, if it made one.
    pub(crate) batch: Option<BatchId>,
    /// The same as `began`, for when it returned. There is none if its change was voided, or its program was
    /// never told of that. `answer` is then what it would have been.
    pub(crate) ended: Option<(usize, Duration)>,
}

/// The batches that a read-only mount has found in the store, or that a point has.
#[derive(Clone, Debug)]
pub(crate) struct Glimpse {
    /// The last of each listed writer.
    pub(crate) listed: BTreeMap<WriterId, u64>,
    /// It has all those of the other writers before this one.
    pub(crate) next_writer: WriterId,
}

#[derive(Clone, Debug)]
pub(crate) enum Fact {
    Returned(Returned),
    /// The mount has been shown another's batch that is not yet durable.
    Carried(BatchId),
    /// The mount has made a change that answers no call.
    Housekept,
    /// An edit, an fsync or a report has made a change in this batch that is no commit, and so has set or ended a mark.
    Marked(Call, BatchId),
    /// A program has opened this file for writing, by a call that began at this position.
    OpenedForWriting(Ino, usize),
    /// The mount's keys may not write to the store.
    MountedReadOnly,
    /// A read-only mount has found no steward, so nobody knows which files it has open.
    Unattended,
    /// The calls of such a mount wait for a writer that may have changes to store.
    Withheld,
    /// A mount that is starting or waking has found the steward stalled, with no writer on another machine, and gives it its lease.
    FoundLoneStall,
    /// A steward has said goodbye to it, and it is no longer this writer.
    Dismissed(WriterId),
    /// It is answering from what it found in the store.
    Glimpsed(Glimpse),
    /// The mount has been welcomed. Under a new id, it starts from what is durable.
    Joined(WriterId),
    /// The mount has been welcomed back after a suspension.
    Resumed,
    /// A seal has been sent to this writer's lane.
    Sealing(WriterId),
    /// The mount has said that it has lapsed, or has been paused for so long that it must have.
    Lapsed,
    /// It is being unmounted, so a kernel would send it nothing more.
    Leaving,
    /// The mount writes again, as `--rejoin` allows.
    Revived,
    Killed,
    /// A fault is aimed at this mount, so its programs may see errors and long waits.
    Harmed,
    /// One such fault no longer keeps others from hearing this mount, or from finding it dead.
    Relieved,
    /// The store is refusing some mount's keys, which fails any collection that it is making.
    KeysRefused,
    /// A fault has begun or ended somewhere, which may hold everybody up for a while.
    Disturbed,
    /// The faults are long over: nothing that was lost may be seen any more.
    Calm,
}

#[derive(Clone, Debug)]
pub(crate) struct Event {
    pub(crate) at: Duration,
    pub(crate) process: ProcessId,
    pub(crate) fact: Fact,
}

impl Call {
    /// Whether it changes nothing but locks.
    pub(crate) fn is_locking(&self) -> bool {
        matches!(self, Self::Lock(..) | Self::Unlock(..))
    }

    /// Whether its success is a change of its own.
    pub(crate) fn is_change(&self) -> bool {
        self.is_locking()
            || matches!(self, Self::SetMode(..))
            || !self.changed_directories().is_empty()
    }

    /// The inodes that it names.
    pub(crate) fn inodes(&self) -> Vec<Ino> {
        match self {
            Self::Link(ino, _) => [vec![*ino], self.changed_directories()].concat(),
            Self::SetMode(ino, _)
            | Self::Commit(ino, _)
            | Self::Refuse(ino, _)
            | Self::Lookup((ino, _))
            | Self::Stat(ino)
            | Self::List(ino)
            | Self::Open(ino)
            | Self::Stage(ino, _)
            | Self::Flush(ino)
            | Self::Read(ino, _) => vec![*ino],
            _ => self.changed_directories(),
        }
    }

    /// The names that it takes from whatever they refer to.
    pub(crate) fn taken_names(&self) -> Vec<&Name> {
        match self {
            Self::Unlink(name) => vec![name],
            Self::Rename(from, to, _) => vec![from, to],
            _ => Vec::new(),
        }
    }

    /// The directories whose names it changes.
    pub(crate) fn changed_directories(&self) -> Vec<Ino> {
        match self {
            Self::Make(name, _)
            | Self::Create(name)
            | Self::Link(_, name)
            | Self::Unlink(name)
            | Self::RemoveDirectory(name) => vec![name.0],
            Self::Rename(from, to, _) => vec![from.0, to.0],
            _ => Vec::new(),
        }
    }
}

impl Edit {
    pub(crate) fn is_append(&self) -> bool {
        matches!(self, Self::Append(_))
    }

    /// What it makes of a file's `size`.
    pub(crate) fn resizes(&self, size: u64) -> u64 {
        match self {
            Self::Write(offset, Data(data)) => size.max(offset + data.len() as u64),
            Self::Append(Data(data)) => size + data.len() as u64,
            Self::Truncate(new) => *new,
            Self::Punch(..) => size,
        }
    }

    /// An append replaces nothing.
    pub(crate) fn replaces(&self) -> Option<Range<u64>> {
        match self {
            Self::Write(offset, Data(data)) => Some(*offset..offset + data.len() as u64),
            Self::Truncate(size) => Some(*size..u64::MAX),
            Self::Punch(offset, length) => Some(*offset..offset + length),
            Self::Append(_) => None,
        }
    }
}

impl Returned {
    /// Whether its program had been answered before `position`.
    pub(crate) fn has_ended_by(&self, position: usize) -> bool {
        self.ended.is_some_and(|(ended, _)| ended <= position)
    }
}

impl fmt::Debug for Data {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (length, shown) = (self.0.len(), self.0.len().min(3));
        write!(formatter, "{length} bytes {:02x?}..", &self.0[..shown])?;
        write!(formatter, "{:02x?}", &self.0[length - shown..])
    }
}

impl fmt::Display for Fact {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Returned(Returned { call, answer, began, batch, ended }) = self else {
            return write!(formatter, "{self:?}");
        };
        write!(formatter, "{call:x?} since {:.3} gave {answer:x?}", began.1.as_secs_f64())?;
        match ended {
            Some((_, at)) if batch.is_some() => write!(formatter, " at {:.3}", at.as_secs_f64())?,
            Some(_) => {}
            None => write!(formatter, ", or would have,")?,
        }
        batch.map_or(Ok(()), |id| write!(formatter, " in batch {}.{}", id.writer, id.sequence))
    }
}
