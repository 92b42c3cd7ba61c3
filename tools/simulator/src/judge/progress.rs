//! A mount that no fault was aimed at is not sealed, gives no errors, and waits only a bounded time.

mod claims;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tarn_fs::Errno;

use self::claims::{Claims, claims};
use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Answer, Call, Event, Fact, ProcessId};

/// The longest that a call may take after the last fault began or ended.
const STALL_MAX: Duration = Duration::from_secs(15);
/// The same for a call that waits for another mount's writes. It is the manual's bound for any call.
const OWED_STALL_MAX: Duration = Duration::from_secs(40);
/// Just short of when a mount gives up saying goodbye.
const UNMOUNT_STALL_MAX: Duration = Duration::from_millis(9900);

/// Who cannot be expected to do well.
#[derive(Default)]
struct Excuses {
    harmed: BTreeSet<ProcessId>,
    leaving: BTreeSet<ProcessId>,
    unattended: BTreeSet<ProcessId>,
    keys_were_refused: bool,
}

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    let mut excuses = Excuses::default();
    let disturbances = chronicle.history.iter().filter(|it| matches!(it.fact, Fact::Disturbed));
    let disturbances = Vec::from_iter(disturbances.map(|event| event.at));
    let (mut made, mut owners) = (BTreeSet::new(), BTreeMap::new());
    let (mut sealed, mut found_alone) = (BTreeSet::new(), BTreeMap::new());
    let read_only = chronicle.read_only_mounts();
    for (position, event) in chronicle.history.iter().enumerate() {
        excuses.note(event);
        match &event.fact {
            Fact::Joined(writer) if !chronicle.late_joins.contains(&position) => {
                _ = sealed.remove(writer)
            }
            Fact::Sealing(writer) => _ = sealed.insert(writer),
            Fact::FoundLoneStall => {
                let at_work = owners.iter().filter(|(writer, process)| {
                    !sealed.contains(*writer)
                        && !excuses.may_be_unlisted(**process)
                        && !read_only.contains(process)
                });
                let at_work = BTreeSet::from_iter(at_work.map(|(_, process)| *process));
                let machines =
                    BTreeSet::from_iter(at_work.iter().map(|it| chronicle.machines.get(it)));
                found_alone.extend((machines.len() <= 1).then_some((event.process, at_work)));
            }
            _ => {}
        }
        match &event.fact {
            Fact::Joined(writer) => _ = owners.insert(writer, event.process),
            // A mount runs on without its id if it falls asleep, or is read-only and the volume closes. If the steward
            // dies before the head records that, its successor seals a lane that is no longer anybody's.
            Fact::Dismissed(writer) => _ = owners.remove(writer),
            Fact::Sealing(writer) if owners.get(writer).is_some_and(|it| !excuses.is_away(*it)) => {
                return Err((position, "an unharmed mount was sealed".into()));
            }
            Fact::Returned(returned) => {
                if let (Ok(Answer::Inode(ino)), Some(batch)) = (&returned.answer, returned.batch)
                    && chronicle.survives(batch)
                {
                    made.insert(*ino);
                }
                // A change is recorded before its call has waited for a second copy.
                let waiting =
                    &chronicle.history[position..returned.ended.map_or(position, |it| it.0)];
                let is_harm =
                    |it: &Event| it.process == event.process && matches!(it.fact, Fact::Harmed);
                if excuses.cover(event.process, &returned.call) || waiting.iter().any(is_harm) {
                    continue;
                }
                // It could only have answered wrongly, until it had a steward again.
                let own = chronicle.history[returned.began.0..position]
                    .iter()
                    .filter(|it| it.process == event.process);
                let is_asking = excuses.unattended.contains(&event.process)
                    && is_asking_writers(&chronicle.history[..returned.began.0], event.process);
                let mut began_at = Some(returned.began.1).filter(|_| !is_asking);
                let mut stall_max = STALL_MAX;
                // A neighbour that is in good health must take over by itself.
                let is_lone_stall = |at_work: &BTreeSet<ProcessId>| {
                    at_work.len() <= 1 || at_work.iter().all(|it| excuses.is_away(*it))
                };
                let may_outwait = found_alone.get(&event.process).is_some_and(is_lone_stall);
                for it in own {
                    match it.fact {
                        Fact::FoundLoneStall if may_outwait => stall_max = OWED_STALL_MAX,
                        Fact::Withheld => began_at = None,
                        Fact::Joined(_) => began_at = began_at.or(Some(it.at)),
                        Fact::Glimpsed(_) if is_asking => began_at = began_at.or(Some(it.at)),
                        _ => {}
                    }
                }
                let Some(began_at) = began_at else { continue };
                let may_queue = matches!(returned.call, Call::Lock(..) | Call::CollectGarbage);
                let ended_at = returned.ended.map_or(event.at, |(_, at)| at);
                let calm_since =
                    disturbances.iter().rfind(|at| **at <= ended_at).copied().unwrap_or_default();
                let stall = ended_at.saturating_sub(began_at.max(calm_since));
                let why = match (&returned.call, &returned.answer) {
                    (_, Err(Errno(libc::EIO))) => "an unharmed mount failed",
                    (Call::Read(ino, _) | Call::Flush(ino), Err(_))
                        if made.contains(ino) && !excuses.unattended.contains(&event.process) =>
                    {
                        "an open file was reclaimed"
                    }
                    (Call::Unmount, _) if stall > UNMOUNT_STALL_MAX => {
                        "an unharmed mount could not leave"
                    }
                    _ if !may_queue && stall > stall_max => "an unharmed mount stalled",
                    _ => continue,
                };
                let Claims { may_wait, may_fail } =
                    claims(chronicle, position, returned, ended_at.saturating_sub(STALL_MAX));
                let is_owed =
                    if returned.answer == Err(Errno(libc::EIO)) { may_fail } else { may_wait };
                if is_owed && stall <= if may_wait { OWED_STALL_MAX } else { STALL_MAX } {
                    continue;
                }
                return Err((position, why.into()));
            }
            _ => {}
        }
    }
    Ok(())
}

/// Whether, at the end of `history`, a read-only mount is still putting off its first look for a silent writer.
fn is_asking_writers(history: &[Event], process: ProcessId) -> bool {
    let own = history.iter().rev().filter(|it| it.process == process).map(|it| &it.fact);
    let mut since_polling = own.take_while(|fact| !matches!(fact, Fact::Unattended));
    since_polling.clone().any(|fact| matches!(fact, Fact::Withheld))
        && !since_polling.any(|fact| matches!(fact, Fact::Glimpsed(_) | Fact::Joined(_)))
}

impl Excuses {
    fn note(&mut self, Event { process, fact, .. }: &Event) {
        let process = *process;
        match fact {
            Fact::Harmed => _ = self.harmed.insert(process),
            Fact::Leaving | Fact::Killed => _ = self.leaving.insert(process),
            Fact::KeysRefused => self.keys_were_refused = true,
            Fact::Unattended => _ = self.unattended.insert(process),
            _ => {}
        }
    }

    fn may_be_unlisted(&self, process: ProcessId) -> bool {
        self.leaving.contains(&process) || self.unattended.contains(&process)
    }

    fn is_away(&self, process: ProcessId) -> bool {
        [&self.harmed, &self.leaving, &self.unattended].iter().any(|set| set.contains(&process))
    }

    fn cover(&self, process: ProcessId, call: &Call) -> bool {
        self.harmed.contains(&process)
            || (self.leaving.contains(&process) && !matches!(call, Call::Unmount))
            || (matches!(call, Call::CollectGarbage) && self.keys_were_refused)
    }
}
