//! What limits a search.

use crate::MOUNTS_MAX;
use crate::action::Action;

/// How much may happen. Anything that is not counted here may happen as often as it can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bounds {
    /// Mount 0 is the first steward.
    pub mounts: u8,
    /// How many of the mounts have yet to register.
    pub newcomers: u8,
    /// The mount that may not write to the store.
    pub read_only_mount: Option<usize>,
    /// The only mount that takes over, if that is limited. It is never sealed.
    pub heir: Option<usize>,
    /// Keys.
    pub keys: u8,
    /// Batches, by all mounts together.
    pub writes: u8,
    /// Grants of a lease.
    pub grants: u8,
    /// Evictions, by any steward.
    pub seals: u8,
    /// Times that a mount takes itself for sealed, and asks to resume.
    pub suspensions: u8,
    /// Times that a steward gives up on a sealed mount.
    pub give_ups: u8,
    /// Mounts that die, and whose sentinels then say so.
    pub deaths: u8,
    /// Changes of epoch.
    pub takeovers: u8,
    /// Times that all read leases run out.
    pub terms: u8,
    /// Checkpoints.
    pub checkpoints: u8,
    /// Checkpoints of one batch, which leave others out.
    pub parts: u8,
    /// Clean leaves, read-only mounts seen out, and closings of the volume.
    pub leaves: u8,
    /// Links that break though their steward has not been replaced.
    pub breaks: u8,
    /// Looks at the store by a read-only mount that has no steward, and is not one of the mounts.
    pub looks: u8,
    /// Joins that arrive after their mount has given up on them.
    pub abandoned_joins: u8,
    /// With one, a PUT lands as it is sent, though its writer still learns of that later.
    pub puts_in_flight: u8,
    /// The mounts whose messages take any time, each way. The others' arrive at once.
    pub slow_links: [bool; MOUNTS_MAX],
    /// Whether mounts send their changes to a keeper. That matters only if mounts can resume.
    pub keepers: bool,
    /// Whether a call can return before any answer.
    pub bursts: bool,
    /// Whether stewards swap, read lanes and checkpoint at once, read leases end with each seal or takeover,
    /// nothing is deleted, and only a sealed mount suspends itself. That leaves room for more mounts and faults.
    pub is_brisk: bool,
    /// Whether leases can be shared as well as exclusive.
    pub shared_leases: bool,
    /// Whether mounts offer batches at will, and not only when they give a key back.
    pub shared_lane: bool,
    /// Whether a link can break when a key has been given up, and its writes not yet offered.
    pub broken_releases: bool,
    /// Whether a swap for a new epoch can land without its sender ever learning so.
    pub unaware_takeovers: bool,
}

impl Bounds {
    pub(crate) fn spend(&mut self, action: Action, is_free: bool) {
        *match action {
            _ if is_free => return,
            Action::Write { .. } => &mut self.writes,
            Action::Grant { .. } => &mut self.grants,
            Action::Seal { .. } => &mut self.seals,
            Action::TakeOver { .. } | Action::TakeOverUnawares { .. } => &mut self.takeovers,
            Action::Suspend { .. } => &mut self.suspensions,
            Action::GiveUp { .. } => &mut self.give_ups,
            Action::Die { .. } => &mut self.deaths,
            Action::EndTerm => &mut self.terms,
            Action::Checkpoint { .. } => &mut self.checkpoints,
            Action::CheckpointPart { .. } => &mut self.parts,
            Action::Leave { .. } | Action::SeeOut { .. } | Action::CloseVolume { .. } => {
                &mut self.leaves
            }
            Action::Disconnect { .. } => &mut self.breaks,
            Action::AbandonJoin { .. } => &mut self.abandoned_joins,
            Action::BeginLook => &mut self.looks,
            _ => return,
        } -= 1;
    }
}
