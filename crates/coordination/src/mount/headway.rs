//! Whether a suspended mount is only waiting for a slow checkpoint.
//!
//! It cannot resume until the steward has moved its bytes out of the lanes, behind everybody else's. On a slow link that can
//! take longer than a call's deadline, though nothing has failed. The head shows each part of that work as it ends.

use tarn_format::{Head, ObjectId, WriterId};
use tarn_host::Moment;

use super::writer::Writer;
use crate::timing::{CHECKPOINTING, LEASE};

/// What a mount has seen of the head while it was suspended.
pub(super) struct Headway {
    writer: WriterId,
    suspensions: u64,
    revision: u64,
    renewed_at: Moment,
    last_run: Option<ObjectId>,
    checkpointed_at: Option<Moment>,
}

impl Headway {
    /// Adds a `head` that `writer` has just read to what is `known`.
    pub(super) fn note(known: &mut Option<Self>, now: Moment, writer: &Writer, head: &Head) {
        let Writer { id: writer, suspensions, is_suspended: true, .. } = *writer else { return };
        let revision = head.revision;
        let last_run = head.manifest.runs.last().map(|run| run.contents.object);
        let checkpointed_at = match known.as_ref().filter(|it| it.writer == writer) {
            Some(earlier) if earlier.revision >= revision => return,
            Some(earlier) if earlier.suspensions == suspensions && earlier.last_run != last_run => {
                Some(now)
            }
            earlier => earlier.and_then(|it| it.checkpointed_at),
        };
        *known = Some(Self {
            writer,
            suspensions,
            revision,
            renewed_at: now,
            last_run,
            checkpointed_at,
        });
    }

    /// Whether `writer` has lately seen such a part end, and has met no outage or lapse since. It may have resumed meanwhile.
    pub(super) fn is_being_made(&self, now: Moment, writer: &Writer, has_read_lease: bool) -> bool {
        self.writer == writer.id
            && self.checkpointed_at.is_some_and(|at| now - at < LEASE)
            && (has_read_lease || now - self.renewed_at < CHECKPOINTING)
    }
}
