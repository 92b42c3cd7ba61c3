//! The slow things that the steward asks for, and what it hears back.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use tarn_chunks::ReadError;
use tarn_format::{
    DurableBatch, Epoch, Head, History, Ino, LaneEnd, LooseBatch, Manifest, ObjectId, Place,
    WriterId,
};
use tarn_store::Version;
use tarn_upkeep::{Compacted, Revision, Survey, Thinned, UpkeepError, Weighed};
use tokio::sync::oneshot;

use super::receipts::Receipts;
use crate::head::Swap;
use crate::lane::Slots;
use crate::message::{Join, Receiver, Sender, Stored, ToSteward, Watermark, WeakSender};

/// Something that has happened to the steward.
pub(crate) enum Event {
    Applied(Applicant),
    Status(Sender),
    /// A read-only mount asks whether any copy or offer here is not known to be durable.
    Unstored(Sender),
    /// Its own mount is about to be replaced, and wants all that is not durable.
    Copies(oneshot::Sender<Vec<LooseBatch>>),
    /// Its own mount would like to fall asleep.
    IsAtRest(oneshot::Sender<bool>),
    /// Somebody wants to be told when the index holds these segments.
    Checkpoint(Vec<ObjectId>, Sender),
    /// A message on a peer's link, or its end. Links are numbered so that old ones can be ignored.
    Heard {
        writer: WriterId,
        link: u64,
        message: Option<ToSteward>,
    },
    /// This writer will never be back, and its kernel has nothing cached.
    Died(WriterId),
    Summoned {
        writer: WriterId,
        outcome: Summoned,
    },
    LaneSurveyed {
        writer: WriterId,
        slots: Option<Slots>,
    },
    LaneRead {
        writer: WriterId,
        slots: Result<Vec<Stored>, ReadError>,
    },
    Swapped(Swap),
    /// The epoch in the head, if that could be read.
    Looked(Option<Epoch>),
    Chore(Finished),
    /// What a fork or a snapshot still needs of the garbage. `None` if the deletion failed.
    Deleted(Option<Vec<ObjectId>>),
    HintSaved(Option<Place>),
}

/// A mount that has dialled and asked to join.
pub(crate) struct Applicant {
    pub(crate) join: Box<Join>,
    pub(crate) sender: Sender,
    pub(crate) receiver: Receiver,
    /// Whether it is the mount that hosts the steward.
    pub(crate) is_host: bool,
}

/// What came of a summons.
pub(crate) enum Summoned {
    Coming,
    /// Its machine has answered a knock.
    Reachable,
    /// Another mount now listens at the writer's address.
    Gone,
    /// Its port is closed, which may be a firewall's doing.
    Refused,
    /// Its port is closed, and this machine knows that its process has ended.
    Died,
}

/// What came of a pass over the index.
pub(crate) enum Finished {
    Checkpoint {
        revision: Result<Box<Revision>, UpkeepError>,
        batches: usize,
        watermarks: Vec<Watermark>,
    },
    Survey(Result<Box<Survey>, UpkeepError>),
    Compaction(Result<Box<Compacted>, UpkeepError>),
    Thinning(Result<Box<Thinned>, UpkeepError>),
    Weighing(Result<Weighed, UpkeepError>),
    Look(Look),
}

/// What came of a [`Job::LookAtSlot`].
pub(crate) struct Look {
    pub(super) writer: WriterId,
    pub(super) question: u64,
    /// Whether the slot has a segment, if the store has said.
    pub(super) is_further: Option<bool>,
}

/// Work that needs the network or the store, and reports back with an [`Event`].
pub(super) enum Job {
    /// Pass on every message of a link, and then its end. Answer its second copies while `receipts` allows.
    Listen {
        writer: WriterId,
        link: u64,
        receiver: Receiver,
        answers: WeakSender,
        receipts: Receipts,
    },
    /// Find out whether a writer's machine is there, whether or not its process runs.
    Knock {
        writer: WriterId,
        address: String,
        namespace: Option<u64>,
    },
    /// Tell a writer where to join, until it answers or its port is found closed.
    Summon {
        writer: WriterId,
        address: String,
        namespace: Option<u64>,
    },
    /// Read what a lane holds from slot `first`, which does its writer no harm.
    SurveyLane {
        writer: WriterId,
        first: u64,
    },
    /// Read a lane from slot `first` to its `end`, sealing it if it has none.
    ReadLane {
        writer: WriterId,
        first: u64,
        end: Option<LaneEnd>,
        surveyed: Option<Slots>,
    },
    /// Find out whether a slot has a segment, in place of its writer's answer to `question`.
    LookAtSlot {
        writer: WriterId,
        slot: u64,
        question: u64,
    },
    Swap {
        version: Version,
        next: Box<Head>,
    },
    /// Read the head.
    Look,
    Checkpoint {
        manifest: Manifest,
        tail: Vec<DurableBatch>,
        watermarks: Vec<Watermark>,
        frozen_runs: usize,
    },
    SurveyIndex(Box<Head>),
    Compact {
        survey: Box<Survey>,
        condemned: BTreeSet<Ino>,
    },
    Thin {
        history: Box<History>,
        manifest: Manifest,
    },
    Weigh {
        head: Box<Head>,
        writers: Vec<WriterId>,
    },
    Delete {
        head: Box<Head>,
        objects: Vec<ObjectId>,
    },
    SaveHint {
        head: Box<Head>,
        object: ObjectId,
        previous: Option<Place>,
        tail: Vec<DurableBatch>,
    },
}

/// What the steward wants done, besides the messages that it has queued on its links.
pub(super) enum Action {
    /// Run `job` after `delay`, for as long as it [is wanted](Wanted::is_wanted).
    Start { job: Job, delay: Duration, wanted: Wanted },
    /// Add what a mount has read to the next resume's hint.
    NoteReads(Bytes),
    /// Free these, which takes too long to do between two messages.
    Discard(Vec<DurableBatch>),
}

/// The steward's end of a job. Dropping it cancels the job.
pub(super) struct Running(#[expect(dead_code, reason = "only counted")] Arc<()>);

/// The driver's end of a job, which tells it whether the steward still wants the result.
pub(super) struct Wanted(Weak<()>);

impl Wanted {
    pub(super) fn is_wanted(&self) -> bool {
        self.0.strong_count() > 0
    }
}

/// The actions that have yet to be carried out, in order.
#[derive(Default)]
pub(super) struct Actions(VecDeque<Action>);

impl Actions {
    pub(super) fn start(&mut self, job: Job) -> Running {
        self.start_after(Duration::ZERO, job)
    }

    pub(super) fn start_after(&mut self, delay: Duration, job: Job) -> Running {
        let running = Arc::new(());
        self.push(Action::Start { job, delay, wanted: Wanted(Arc::downgrade(&running)) });
        Running(running)
    }

    pub(super) fn push(&mut self, action: Action) {
        self.0.push_back(action);
    }

    pub(super) fn pop(&mut self) -> Option<Action> {
        self.0.pop_front()
    }
}
