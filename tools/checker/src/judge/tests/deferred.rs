//! Closes in a batch or a rebuildable directory, and their neighbours.

use super::flags::SYNCED;
use super::*;

impl Story {
    /// Node 0 overwrites `path` in a batch that ends with `outcome`.
    fn overwrite_in_batch(&mut self, path: &str, outcome: Outcome) -> OperationId {
        let batch = OperationId::of_batch(SessionId { node: 0, number: 0 }, 0);
        let (change, start) = (OperationId(batch.0 + 1), self.seconds);
        let at = |seconds| (start + seconds) * SECOND;
        self.events.extend([
            Event::Began { id: batch, at: at(0), path: String::new(), action: Action::Batch },
            Event::Began { id: change, at: at(1), path: path.into(), action: OVERWRITE },
            Event::Ended { id: change, at: at(2), outcome: Outcome::Done },
            Event::Ended { id: batch, at: at(3), outcome },
        ]);
        self.seconds += 4;
        change
    }
}

fn ending(succeeds: bool) -> Outcome {
    if succeeds { Outcome::Done } else { Outcome::Unfinished }
}

#[test]
fn a_close_in_a_batch_may_be_lost_unless_the_batch_succeeds() {
    assert_breaks(&[Durable, Visible, Batches], |story, wrong| {
        let old = story.done(1, "f", OVERWRITE);
        story.overwrite_in_batch("f", ending(wrong));
        story.fault(FaultKind::Kill, 0, 0);
        story.read(1, "f", &[whole(old)]);
    });
}

#[test]
fn a_close_in_a_batch_is_seen_at_once() {
    assert_breaks(&[Visible], |story, wrong| {
        let old = story.done(1, "f", OVERWRITE);
        let new = story.overwrite_in_batch("f", Outcome::Unfinished);
        story.read(1, "f", &[whole(if wrong { old } else { new })]);
    });
}

#[test]
fn a_batch_cannot_succeed_while_the_store_is_down() {
    assert_breaks(&[NoDivergence, Batches], |story, wrong| {
        story.fault(FaultKind::Outage, 0, 20);
        story.rewind(20);
        story.overwrite_in_batch("f", ending(wrong));
    });
}

#[test]
fn only_a_close_below_a_mark_may_be_lost() {
    assert_breaks(&[Durable, Visible], |story, wrong| {
        let path = if wrong { "target2/f" } else { "target/f" };
        story.done(2, "", Action::Mark("target".into()));
        let old = story.done(1, path, SYNCED);
        story.done(0, path, OVERWRITE);
        story.fault(FaultKind::Kill, 0, 0);
        story.read(1, path, &[whole(old)]);
    });
}
