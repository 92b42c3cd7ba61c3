//! `tarn run`.

use super::flags::SYNCED;
use super::*;
use crate::history::{Channel, Errand, Hearing, Mode};

/// A run on node 0 that is to close two files.
struct Run(Hearing);

impl Run {
    fn begin(story: &mut Story) -> Self {
        let run = OperationId::of_batch(SessionId { node: 0, number: 0 }, 0);
        let (at, path) = (story.tick(), String::new());
        story.events.push(Event::Began { id: run, at, path, action: Action::Batch });
        let errand = Errand { run, channel: Channel::Stdout, files: 2 };
        let (heard, remarks) = Default::default();
        Self(Hearing { errand, looked_on: 0, heard, status: None, outlived: false, remarks })
    }

    fn close(&self, story: &mut Story, number: u8) {
        let (id, path) = (self.id_of(number), self.0.errand.file(number));
        let began =
            Event::Began { id, at: story.tick(), path, action: Action::Claim { size: SIZE } };
        let ended = Event::Ended { id, at: story.tick(), outcome: Outcome::Done };
        story.events.extend([began, ended]);
    }

    fn id_of(&self, number: u8) -> OperationId {
        OperationId(self.0.errand.run.0 + u64::from(number))
    }

    fn hear(&mut self, story: &mut Story, number: u8) {
        self.0.heard.push((story.tick(), number));
    }

    /// The survey then finds the first `surviving` files.
    fn end(self, story: &mut Story, status: i32, surviving: u8) {
        let outcome = if status == 2 { Outcome::Done } else { Outcome::Failed(String::new()) };
        let ended = Event::Ended { id: self.0.errand.run, at: story.tick(), outcome };
        story.events.push(ended);
        for number in 1..=surviving {
            story.read(SURVEYOR, &self.0.errand.file(number), &[whole(self.id_of(number))]);
        }
        story.events.push(Event::Hearing(Hearing { status: Some(status), ..self.0 }));
    }
}

impl Story {
    fn tick(&mut self) -> i64 {
        self.seconds += 1;
        (self.seconds - 1) * SECOND
    }
}

#[test]
fn only_a_close_that_nobody_was_told_of_may_be_lost() {
    assert_breaks(&[RunsHold], |story, wrong| {
        let mut run = Run::begin(story);
        run.close(story, 1);
        if wrong {
            run.hear(story, 1);
        }
        story.fault(FaultKind::Kill, 0, 0);
        run.end(story, 125, 0);
    });
}

#[test]
fn output_waits_out_an_outage() {
    assert_breaks(&[RunsHold], |story, wrong| {
        let mut run = Run::begin(story);
        story.fault(FaultKind::Outage, 0, 8);
        story.rewind(8);
        run.close(story, 1);
        story.seconds += if wrong { 0 } else { 8 };
        run.hear(story, 1);
        story.seconds += 8;
        run.close(story, 2);
        run.hear(story, 2);
        run.end(story, 2, 2);
    });
}

#[test]
fn what_was_held_at_a_lapse_stays_held_even_if_it_survives() {
    assert_breaks(&[RunsHold], |story, wrong| {
        let mut run = Run::begin(story);
        story.fault(FaultKind::Outage, 0, 8);
        story.rewind(8);
        run.close(story, 1);
        story.fault(FaultKind::Pause, 0, 40);
        if wrong {
            run.hear(story, 1);
        }
        run.end(story, 125, 1);
    });
}

#[test]
fn a_lapse_ends_a_run_soon_with_125_and_kills_its_program() {
    for (status, delay, outlived) in [(1, 0, false), (125, 15, false), (125, 0, true)] {
        assert_breaks(&[RunsEnd], |story, wrong| {
            let mut run = Run::begin(story);
            run.close(story, 1);
            story.fault(FaultKind::Pause, 0, 40);
            story.seconds += if wrong { delay } else { 0 };
            run.0.outlived = wrong && outlived;
            run.end(story, if wrong { status } else { 125 }, 0);
        });
    }
}

#[test]
fn with_rejoin_a_run_outlives_a_lapse_only_if_its_closes_do() {
    assert_breaks_in(
        |_| Mode { rejoin: true, ..Mode::default() },
        &[RunsEnd],
        |story, wrong| {
            let run = Run::begin(story);
            run.close(story, 1);
            story.fault(FaultKind::Pause, 0, 40);
            story.seconds += 5;
            story.done(0, "g", SYNCED);
            story.seconds += 10;
            run.end(story, 125, u8::from(!wrong));
        },
    );
}

#[test]
fn with_no_fault_everything_arrives_in_order_and_the_status_is_the_commands() {
    for (numbers, status) in [(&[1][..], 2), (&[2, 1], 2), (&[1, 1, 2], 2), (&[1, 2], 125)] {
        let broken = if status == 2 { &[RunsDeliver][..] } else { &[RunsDeliver, Undisturbed] };
        assert_breaks(broken, |story, wrong| {
            let (numbers, status) = if wrong { (numbers, status) } else { (&[1, 2][..], 2) };
            let mut run = Run::begin(story);
            (1..=2).for_each(|number| run.close(story, number));
            numbers.iter().for_each(|number| run.hear(story, *number));
            run.end(story, status, 2);
        });
    }
}
