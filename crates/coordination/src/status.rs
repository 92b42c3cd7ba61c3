//! Who has a volume mounted, as the head records it and as the steward sees it.
//!
//! Asking for the status joins nothing and writes nothing, so it disturbs no mount and wakes no
//! volume.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tarn_format::{Encryption, Epoch, Head, Level, Levels, Member, Steward, Totals, WriterId};
use tarn_host::Channel;

use crate::message::{Greeting, Message, split};
use crate::timing::RESPITE;
use crate::{MountError, Setup, head};

/// A volume's mounts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolumeStatus {
    /// The volume's level.
    pub level: Level,
    /// Rises with every change of steward.
    pub epoch: Epoch,
    /// The steward that the head names. There is none while the volume is paused.
    pub steward: Option<Steward>,
    /// Whether the steward answered. If not, the other fields come from the head alone, and the
    /// mounts that it lists may have died since.
    pub steward_answered: bool,
    /// What the steward speaks, if it answered and this build speaks none of that. The other fields then
    /// come from the head alone too.
    pub steward_speaks_only: Option<Levels>,
    /// How long ago the head was written, if the store says.
    pub head_age_seconds: Option<u64>,
    /// The writers whose lanes have not ended.
    pub mounts: Vec<Mounted>,
    /// The latest writers to have been suspended, oldest first.
    pub suspended: Vec<Suspension>,
    /// What the volume holds.
    pub totals: Totals,
    /// The URL of its fast log, if it has one.
    pub fast_log: Option<String>,
    /// The server-side encryption that its head names.
    pub encryption: Encryption,
    /// Whether it has client-side encryption.
    #[serde(default)]
    pub has_key: bool,
}

/// One mount.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Mounted {
    /// Its id.
    #[n(0)] pub writer: WriterId,
    /// Where it listens.
    #[n(1)] pub address: String,
    /// Known only to the steward.
    #[n(2)] pub state: Option<MountState>,
    /// Known only to the steward.
    #[n(3)] pub leases: Option<Leases>,
    /// Why it refuses writes.
    #[n(4)] pub lapse: Option<String>,
    /// What its build speaks.
    #[n(5)] pub levels: Levels,
}

/// How a mount looks to its steward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "lowercase")]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum MountState {
    /// It has run an operation in the last few seconds.
    #[n(0)] Busy,
    /// It has run no operation in the last few seconds.
    #[n(1)] Idle,
    /// It is waiting to be welcomed.
    #[n(2)] Joining,
    /// Its link is broken, or it has missed a heartbeat.
    #[n(3)] Silent,
}

/// A mount's leases, counted in stretches of the steward's table.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Leases {
    /// The stretches that the mount may read.
    #[n(0)] pub shared: usize,
    /// The stretches that the mount may also write.
    #[n(1)] pub exclusive: usize,
    /// Its requests for more that are not yet granted.
    #[n(2)] pub awaited: usize,
}

/// A writer that was suspended.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Suspension {
    /// The id that it had.
    #[n(0)] pub writer: WriterId,
    /// Where it listened.
    #[n(1)] pub address: String,
    /// Known only to the steward that sealed it.
    #[n(2)] pub reason: Option<String>,
    /// Known only to the steward that sealed it.
    #[n(3)] pub seconds_ago: Option<u64>,
}

/// The steward's answer to [`Greeting::Status`].
#[derive(Debug, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct StatusReply {
    #[n(0)] pub(crate) epoch: Epoch,
    #[n(1)] pub(crate) mounts: Vec<Mounted>,
    #[n(2)] pub(crate) sealed: Vec<Suspension>,
}

impl Message for StatusReply {}

impl VolumeStatus {
    /// Reads the head, and asks the steward that it names.
    pub async fn take(setup: &Setup) -> Result<Self, MountError> {
        let (current, age) = head::read_patiently(setup).await?;
        let head = current.head;
        let reply = tokio::time::timeout(RESPITE, ask_steward(setup, &head)).await;
        let (reply, steward_speaks_only) = reply.ok().flatten().unwrap_or_default();
        let reply = reply.filter(|it| it.epoch == head.epoch);
        let steward_answered = reply.is_some() || steward_speaks_only.is_some();
        let (mounts, witnessed) = match reply {
            Some(StatusReply { mounts, sealed, .. }) => (mounts, sealed),
            None => (head.live_members().map(Mounted::listed).collect(), Vec::new()),
        };
        let is_inherited = |member: &&Member| {
            member.end.is_some_and(|end| end.sealed)
                && witnessed.iter().all(|sealed| sealed.writer != member.writer)
        };
        let inherited = head.members.iter().filter(is_inherited).map(Suspension::listed);
        Ok(Self {
            level: head.level,
            epoch: head.epoch,
            steward: head.steward.clone(),
            steward_answered,
            steward_speaks_only,
            head_age_seconds: age.map(|age| age.as_secs()),
            mounts,
            suspended: inherited.chain(witnessed.iter().cloned()).collect(),
            totals: head.manifest.totals,
            fast_log: head.log.as_ref().map(|log| log.url.clone()),
            encryption: head.encryption.clone(),
            has_key: head.keys.is_some(),
        })
    }
}

/// The steward's reply, or else the levels that keep it from giving one.
async fn ask_steward(setup: &Setup, head: &Head) -> Option<(Option<StatusReply>, Option<Levels>)> {
    let address = &head.steward.as_ref()?.address;
    setup.network.trust(&head.secret);
    let (sender, mut receiver) = split(setup.network.dial(address, Channel::Control).await.ok()?);
    sender.send(&Greeting::Status);
    Some((receiver.next().await, receiver.mismatch()))
}

impl Mounted {
    pub(crate) fn listed(Member { writer, address, levels, .. }: &Member) -> Self {
        Self {
            writer: *writer,
            address: address.clone(),
            state: None,
            leases: None,
            lapse: None,
            levels: *levels,
        }
    }
}

impl Suspension {
    fn listed(Member { writer, address, .. }: &Member) -> Self {
        Self { writer: *writer, address: address.clone(), reason: None, seconds_ago: None }
    }
}
