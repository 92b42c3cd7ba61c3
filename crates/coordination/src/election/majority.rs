//! Replacing a steward that has suspended more living mounts than it serves.
//!
//! A mount that is cut off from the rest takes over if their steward stalls, and cannot tell them from dead ones. It then
//! renews the head for ever, and they would lapse. Only they can know that they are alive, and the greater number.

use tarn_format::{Epoch, Head, Member, WriterId};
use tarn_host::Moment;

use crate::timing::RESPITE;

#[derive(Default)]
pub(super) struct Majority {
    asked_at: Moment,
    /// How many other suspended mounts last answered, under which steward, and when.
    count: Option<(usize, Epoch, Moment)>,
}

impl Majority {
    /// The suspended mounts other than `me`, if it is time to ask them, and they could be enough.
    pub(super) fn whom_to_ask(
        &mut self,
        now: Moment,
        head: &Head,
        me: WriterId,
    ) -> Option<Vec<Member>> {
        let is_outcast = |it: &&Member| it.writer != me && it.end.is_some_and(|end| end.sealed);
        let others = Vec::from_iter(writers(head).filter(is_outcast).cloned());
        let is_due = now - self.asked_at > 2 * RESPITE && are_enough(others.len(), head);
        is_due.then_some(others).inspect(|_| self.asked_at = now)
    }

    pub(super) fn note_count(&mut self, now: Moment, epoch: Epoch, count: usize) {
        self.count = Some((count, epoch, now));
    }

    pub(super) fn outnumbers(&self, now: Moment, head: &Head) -> bool {
        self.count.is_some_and(|(count, epoch, at)| {
            epoch == head.epoch && now - at < 2 * RESPITE && are_enough(count, head)
        })
    }
}

/// Whether this mount and so many `others` are more than the steward serves, its own included.
fn are_enough(others: usize, head: &Head) -> bool {
    others >= writers(head).filter(|it| it.end.is_none()).count().max(1)
}

fn writers(head: &Head) -> impl Iterator<Item = &Member> {
    head.members.iter().filter(|it| !it.is_read_only)
}
