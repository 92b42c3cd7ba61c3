//! Rules for `tarn run`: what may leave it, what must, and how it ends.

use super::{Case, Promise, Verdict};
use crate::history::content::{Origin, Stretch};
use crate::history::{
    Channel, Clock, Fault, FaultKind, Hearing, Operation, OperationId, Outcome, SECOND, SURVEYOR,
    Time,
};

/// How long a run may go on once its mount has died, or has woken to find itself lapsed.
const ENDING: Time = 10 * SECOND;
/// A daemon's threads stop a moment after the signal is sent.
const STOPPING: Time = SECOND / 2;

struct Run<'a> {
    case: &'a Case<'a>,
    hearing: &'a Hearing,
    command: &'a Operation,
    /// Those that returned, in order.
    closes: Vec<&'a Operation>,
}

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for run in runs(case) {
        run.check_what_left(verdict);
        run.check_ending(verdict);
        run.check_arrival(verdict);
    }
}

fn runs<'a>(case: &'a Case<'a>) -> impl Iterator<Item = Run<'a>> {
    case.history.hearings.values().map(move |hearing| {
        let id = hearing.errand.run;
        let calls = (1..).map_while(|number| case.by_id.get(&OperationId(id.0 + number)).copied());
        let closes = calls.take_while(|close| close.succeeded()).collect();
        Run { case, hearing, command: case.by_id[&id], closes }
    })
}

impl Run<'_> {
    /// A number tells of its own file and of all before it, and so does the command's status.
    fn check_what_left(&self, verdict: &mut Verdict) {
        let Hearing { errand, heard, .. } = self.hearing;
        let status = self.command.succeeded().then_some((self.command.end, errand.files));
        for (channel, told) in [(errand.channel, &heard[..]), (Channel::Status, status.as_slice())]
        {
            for number in 1..=errand.files {
                let Some((at, _)) = told.iter().find(|(_, told)| *told >= number) else { break };
                let leak = self.leak(channel, number, *at);
                verdict.note_telling(channel, leak.is_none());
                verdict.check(&[Promise::RunsHold], leak.is_none(), || {
                    let (file, leak) = (errand.file(number), leak.unwrap_or_default());
                    self.accuse(&format!("{channel:?} told of {file} at {}, {leak}", Clock(*at)))
                });
            }
        }
    }

    fn leak(&self, channel: Channel, number: u8, told: Time) -> Option<&'static str> {
        let Some(close) = self.closes.get(usize::from(number) - 1) else {
            return Some("which was never closed");
        };
        let outage = self.case.timeline.outage_at_start(close);
        let held_until = outage.map_or(close.start, |outage| outage.ended);
        if self.is_lost(close) {
            Some("and it was lost")
        } else if told < held_until {
            Some("when the store had been down since before it was written")
        } else {
            // Another mount may still save it, and then the volume rightly shows it.
            let end = self.fatal_fault().filter(|_| channel.sign().is_none())?;
            (end.in_force + STOPPING < held_until).then_some("which was held when the mount lapsed")
        }
    }

    fn is_lost(&self, close: &Operation) -> bool {
        let length = close.action.size().unwrap_or(0);
        let whole = Outcome::Contents(vec![Stretch { origin: Origin::Write(close.id, 0), length }]);
        let mut reads = self.case.by_path[close.path.as_str()].iter();
        !reads.any(|read| read.node() == SURVEYOR && read.outcome == whole)
    }

    /// With `--rejoin`, a run may outlive a lapse that has lost no close of any run on its mount.
    fn may_outlive(&self, pause: &Fault) -> bool {
        let has_lost = |run: Run<'_>| {
            run.command.id.session() == self.command.id.session()
                && run.command.end > pause.began
                && run.closes.iter().any(|close| close.end < pause.ended && self.is_lost(close))
        };
        self.case.history.mode(self.command).rejoin && !runs(self.case).any(has_lost)
    }

    /// The first kill, lapse or stop of its mount that came after its first close, and that must end it.
    fn fatal_fault(&self) -> Option<&Fault> {
        let span = self.closes.first()?.end..self.command.end;
        let kills = self.case.history.faults.iter().filter(|it| it.kind == FaultKind::Kill);
        // SIGTERM commits, and takes its time.
        let kills = kills.filter(|kill| !kill.label.starts_with("Terminate"));
        let lapses = self.case.timeline.lapsing_pauses().filter(|it| !self.may_outlive(it));
        let faults = kills.chain(lapses).chain(self.case.timeline.stops());
        let own = faults.filter(|it| it.strikes(self.command) && span.contains(&it.began));
        own.min_by_key(|fault| fault.began)
    }

    fn check_ending(&self, verdict: &mut Verdict) {
        let Hearing { errand, status, outlived, .. } = self.hearing;
        let mut check = |promise, kept, charge: &str| {
            verdict.check(&[promise], kept, || self.accuse(charge));
        };
        check(Promise::Undisturbed, status.is_some(), "a run hung or crashed");
        if *status == Some(Hearing::FAILED) {
            check(Promise::RunsEnd, !outlived, "a program outlived its failed run");
        }
        let Some(fault) = self.fatal_fault() else { return };
        let last = self.closes.get(usize::from(errand.files) - 1);
        let may_have_finished = last.is_some_and(|last| last.end < fault.in_force + STOPPING);
        let is_right =
            *status == Some(Hearing::FAILED) || (may_have_finished && self.command.succeeded());
        // A program that has met an error lingers, and then fails by itself.
        let had_failed =
            self.case.by_id.get(&OperationId(errand.run.0 + self.closes.len() as u64 + 1));
        let had_failed = had_failed.is_some_and(|it| it.end + ENDING < fault.began);
        check(
            Promise::RunsEnd,
            is_right || had_failed,
            "a run did not exit with 125 after a lapse",
        );
        check(
            Promise::RunsEnd,
            self.command.end < fault.ended + ENDING,
            "a run went on after a lapse",
        );
    }

    fn check_arrival(&self, verdict: &mut Verdict) {
        let (Hearing { errand, heard, .. }, timeline) = (self.hearing, &self.case.timeline);
        let mut check = |kept, charge: &str| {
            verdict.check(&[Promise::RunsDeliver], kept, || self.accuse(charge));
        };
        if !timeline.excuses_failure(self.command) {
            check(self.command.succeeded(), "the status was not the command's");
        }
        let mut numbers: Vec<_> = heard.iter().map(|(_, number)| *number).collect();
        let is_calm = !timeline.is_disturbed(self.command.start, self.command.end);
        let (is_stream, must_arrive) = match errand.channel {
            Channel::Status => return,
            Channel::UnixOut if numbers.is_empty() => return,
            // A resolver repeats its questions, and gives up on those that are held for long.
            Channel::Dns => {
                numbers.dedup();
                (is_calm, is_calm)
            }
            Channel::Udp => (is_calm, is_calm),
            channel if channel.sign().is_some() => (false, is_calm && self.observer_is_spared()),
            _ => (true, true),
        };
        if is_stream {
            let is_in_order = numbers.iter().zip(1..).all(|(heard, due)| u32::from(*heard) == due);
            check(is_in_order, "something was skipped, repeated or out of order");
        }
        if must_arrive && self.command.succeeded() {
            check(numbers.contains(&errand.files), "the last file was never told of");
        }
    }

    /// Whether the observer's mount was up, and had no excuse for failing.
    fn observer_is_spared(&self) -> bool {
        let mut sessions = self.case.history.sessions.iter();
        let session = sessions.rfind(|(session, lifetime)| {
            session.node == self.hearing.looked_on && lifetime.mounted < self.command.start
        });
        session.is_some_and(|(session, lifetime)| {
            let looking = Operation { id: OperationId::new(*session, 0), ..self.command.clone() };
            self.command.end <= lifetime.last_seen && !self.case.timeline.excuses_failure(&looking)
        })
    }

    fn accuse(&self, charge: &str) -> String {
        let Hearing { errand, heard, status, remarks, .. } = self.hearing;
        let numbers: Vec<_> = heard.iter().map(|(_, number)| number).collect();
        format!(
            "{charge}\n{}\n{errand}: status {status:?}, heard {numbers:?} {remarks:?}",
            self.command
        )
    }
}
