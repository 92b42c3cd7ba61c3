//! Who has a volume mounted, as the head records it and as the steward sees it.
//!
//! Asking for the status joins nothing and writes nothing, so it disturbs no mount and wakes no
//! volume.

use serde::{Deserialize, Serialize};
use tarn_format::{Encryption, Epoch, Head, Member, Steward, Totals, WriterId};
use tarn_host::Channel;

use crate::message::{Greeting, Message, split};
use crate::timing::RESPITE;
use crate::{MountError, Setup, head};

/// A volume's mounts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolumeStatus {
    /// Rises with every change of steward.
    pub epoch: Epoch,
    /// The steward that the head names. There is none while the volume is paused.
    pub steward: Option<Steward>,
    /// Whether the steward answered. If not, the other fields come from the head alone, and the
    /// mounts that it lists may have died since.
    pub steward_answered: bool,
    /// How long ago the head was written, if the store says.
    pub head_age_seconds: Option<u64>,
    /// The writers whose lanes have not ended.
    pub mounts: Vec<Mounted>,
    /// The latest writers to have been suspended, oldest first.
    #[serde(rename = "sealed")]
    pub suspended: Vec<Suspension>,
    /// What the volume holds.
    pub totals: Totals,
    /// The URL of its fast log, if it has one.
    pub fast_log: Option<String>,
    /// The server-side encryption that its head names.
    #[serde(default)]
    pub encryption: Encryption,
}

/// One mount.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mounted {
    /// Its id.
    pub writer: WriterId,
    /// Where it listens.
    pub address: String,
    /// Known only to the steward.
    pub state: Option<MountState>,
    /// Known only to the steward.
    pub leases: Option<Leases>,
    /// Why it refuses writes.
    pub lapse: Option<String>,
}

/// How a mount looks to its steward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MountState {
    /// It has run an operation in the last few seconds.
    Busy,
    /// It has run no operation in the last few seconds.
    Idle,
    /// It is waiting to be welcomed.
    Joining,
    /// Its link is broken, or it has missed a heartbeat.
    Silent,
}

/// A mount's leases, counted in stretches of the steward's table.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Leases {
    /// The stretches that the mount may read.
    pub shared: usize,
    /// The stretches that the mount may also write.
    pub exclusive: usize,
    /// Its requests for more that are not yet granted.
    pub awaited: usize,
}

/// A writer that was suspended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Suspension {
    /// The id that it had.
    pub writer: WriterId,
    /// Where it listened.
    pub address: String,
    /// Known only to the steward that sealed it.
    pub reason: Option<String>,
    /// Known only to the steward that sealed it.
    pub seconds_ago: Option<u64>,
}

/// The steward's answer to [`Greeting::Status`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StatusReply {
    pub(crate) epoch: Epoch,
    pub(crate) mounts: Vec<Mounted>,
    pub(crate) sealed: Vec<Suspension>,
}

impl Message for StatusReply {}

impl VolumeStatus {
    /// Reads the head, and asks the steward that it names.
    pub async fn take(setup: &Setup) -> Result<Self, MountError> {
        let (current, age) = head::read_patiently(setup).await?;
        let head = current.head;
        let reply = tokio::time::timeout(RESPITE, ask_steward(setup, &head)).await;
        let reply = reply.ok().flatten().filter(|it| it.epoch == head.epoch);
        let steward_answered = reply.is_some();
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
            epoch: head.epoch,
            steward: head.steward.clone(),
            steward_answered,
            head_age_seconds: age.map(|age| age.as_secs()),
            mounts,
            suspended: inherited.chain(witnessed.iter().cloned()).collect(),
            totals: head.manifest.totals,
            fast_log: head.log.as_ref().map(|log| log.url.clone()),
            encryption: head.encryption.clone(),
        })
    }
}

async fn ask_steward(setup: &Setup, head: &Head) -> Option<StatusReply> {
    let address = &head.steward.as_ref()?.address;
    setup.network.trust(&head.secret);
    let (sender, mut receiver) = split(setup.network.dial(address, Channel::Control).await.ok()?);
    sender.send(&Greeting::Status);
    receiver.next().await
}

impl Mounted {
    pub(crate) fn listed(Member { writer, address, .. }: &Member) -> Self {
        Self { writer: *writer, address: address.clone(), state: None, leases: None, lapse: None }
    }
}

impl Suspension {
    fn listed(Member { writer, address, .. }: &Member) -> Self {
        Self { writer: *writer, address: address.clone(), reason: None, seconds_ago: None }
    }
}
