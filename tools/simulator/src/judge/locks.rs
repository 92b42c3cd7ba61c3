//! A lock has one holder. It is taken from a mount only if that mount never resumes, and nothing
//! that it does later counts. A taker's call may be voided, provided that nothing counts which it did meanwhile.

use std::collections::BTreeMap;

use super::{Life, Verdict};
use crate::chronicle::Chronicle;
use crate::history::{Call, Event, Fact, Returned};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    let calls: Vec<_> = chronicle.calls().collect();
    let survives = |returned: &Returned| returned.batch.is_some_and(|it| chronicle.survives(it));
    let counts = |returned: &Returned, since: usize| {
        let syncs = matches!(returned.call, Call::Sync(_)) && returned.began.0 > since;
        survives(returned) || (syncs && returned.answer.is_ok())
    };
    // Whether anything counts that `taker` did from its call at `taken` until it unlocked.
    let is_used = |taker: Life, taken: usize, lock| {
        let mut own =
            calls.iter().filter(|(position, life, _)| *life == taker && *position >= taken);
        let is_unlock =
            |call: &Call| matches!(*call, Call::Unlock(ino, owner) if (ino, owner) == lock);
        let ended =
            own.clone().find(|(_, _, it)| is_unlock(&it.call)).map_or(usize::MAX, |it| it.0);
        own.any(|(position, _, returned)| {
            (taken..=ended).contains(position) && counts(returned, taken)
        })
    };

    let (mut holders, mut ousted) = (BTreeMap::new(), BTreeMap::new());
    for &(position, life, returned) in &calls {
        match (&returned.call, &returned.answer) {
            // The change of a call that has not returned may be only its place in the queue.
            (Call::Lock(ino, owner), Ok(_))
                if returned.ended.is_some() && is_used(life, position, (*ino, *owner)) =>
            {
                if let Some((holder, _)) = holders.insert(*ino, (life, *owner)) {
                    ousted.entry(holder).or_insert(position);
                }
            }
            (Call::Unlock(ino, owner), _)
                if (survives(returned)
                    || (returned.batch.is_some() && returned.ended.is_some()))
                    && holders.get(ino) == Some(&(life, *owner)) =>
            {
                holders.remove(ino);
            }
            _ => {}
        }
        if let Some(&taken) = ousted.get(&life).filter(|taken| counts(returned, **taken)) {
            return Err((position, format!("its lock was given away at #{taken}")));
        }
    }
    for (life, taken) in ousted {
        let own = |from: usize| {
            chronicle.history[from..].iter().filter(move |it| it.process == life.process)
        };
        let resumes = |event: &Event| matches!(event.fact, Fact::Resumed);
        if own(taken).any(resumes) && !own(life.began).any(|it| matches!(it.fact, Fact::Lapsed)) {
            return Err((
                taken,
                format!("it took the lock of p{}, which then resumed", life.process),
            ));
        }
    }
    Ok(())
}
