//! What other mounts' unsaved writes may cost a call on a mount that no fault was aimed at.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::chronicle::Chronicle;
use crate::history::{Event, Fact, ProcessId, Returned};
use crate::judge::debts::{Debts, Use};

/// How long a live mount has to answer, by the fastest clock.
const QUESTION: Duration = Duration::from_millis(4950);

/// Word of a death is lost if whoever hears it is struck before the head has it.
const WORD_OF_DEATH: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Claims {
    /// The call is one that waits for a suspended writer, and a fault has kept that out of reach.
    pub(super) may_wait: bool,
    /// A loss refuses it, or such a writer has left its question unanswered.
    pub(super) may_fail: bool,
}

/// The claims on `call`, which is at `position`, at any time during it. A fault counts if it has lasted beyond `lately`.
pub(super) fn claims(
    chronicle: &Chronicle,
    position: usize,
    call: &Returned,
    lately: Duration,
) -> Claims {
    let history = &chronicle.history[..position];
    let ended_at = call.ended.map_or(chronicle.history[position].at, |(_, at)| at);
    let (absent, absent_meanwhile) =
        (out_of_reach(history, lately), out_of_reach(history, call.began.1));
    let (mut debts, mut claims) = (Debts::new(chronicle), Claims::default());
    (0..call.began.0).for_each(|_| debts.advance());
    // Names and modes may change while the call waits.
    for _ in call.began.0..=position {
        for debt in &debts.possible {
            let Some(usage) = debts.use_of(&call.call, debt.ino) else { continue };
            let is_told = usage == Use::Syncing { is_writable: true } && debt.is_admitted;
            claims.may_wait |= usage.outwaits(debt) && absent.contains(&debt.debtor);
            claims.may_fail |= debts.is_loss(debt) && (usage.is_refused_for(debt) || is_told)
                || absent_meanwhile.contains(&debt.debtor) && ended_at - call.began.1 >= QUESTION;
        }
        debts.advance();
    }
    claims
}

/// The mounts that a fault has kept others from hearing, or from finding dead, at any time after `since`.
fn out_of_reach(history: &[Event], since: Duration) -> BTreeSet<ProcessId> {
    let (mut struck, mut absent) = (Vec::new(), BTreeSet::new());
    for Event { at, process, fact } in history {
        match fact {
            Fact::Harmed => struck.push(*process),
            Fact::Relieved => {
                struck.iter().position(|it| it == process).map(|it| struck.remove(it));
                absent.extend((*at > since).then_some(*process));
            }
            Fact::Killed => {
                let is_second_fault = |other: &Event| {
                    other.process != *process
                        && matches!(other.fact, Fact::Harmed | Fact::Relieved | Fact::Leaving)
                        && other.at.abs_diff(*at) < WORD_OF_DEATH
                };
                let is_unheard =
                    struck.iter().any(|it| it != process) || history.iter().any(is_second_fault);
                absent.extend(is_unheard.then_some(*process));
            }
            _ => {}
        }
    }
    absent.into_iter().chain(struck).collect()
}
