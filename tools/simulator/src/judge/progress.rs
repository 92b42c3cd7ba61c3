//! A mount that no fault was aimed at is not sealed, gives no errors, and waits only a bounded time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tarn_fs::Errno;

use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Answer, Call, Event, Fact, ProcessId};

/// The longest that a call may take after the last fault began or ended.
const STALL_MAX: Duration = Duration::from_secs(15);
/// Just short of when a mount gives up saying goodbye.
const UNMOUNT_STALL_MAX: Duration = Duration::from_millis(9900);

/// Who cannot be expected to do well.
#[derive(Default)]
struct Excuses {
    harmed: BTreeSet<ProcessId>,
    leaving: BTreeSet<ProcessId>,
    read_only: BTreeSet<ProcessId>,
    unattended: BTreeSet<ProcessId>,
    keys_were_refused: bool,
}

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    let (mut excuses, mut disturbed_at) = (Excuses::default(), Duration::ZERO);
    let (mut made, mut owners) = (BTreeSet::new(), BTreeMap::new());
    for (position, event) in chronicle.history.iter().enumerate() {
        excuses.note(event);
        match &event.fact {
            Fact::Disturbed => disturbed_at = event.at,
            Fact::Joined(writer) => _ = owners.insert(writer, event.process),
            // A steward that is closing the volume sends read-only mounts away unasked. If it dies before
            // the head records that, its successor seals a lane that is no longer anybody's.
            Fact::Dismissed(writer) if excuses.read_only.contains(&event.process) => {
                owners.remove(writer);
            }
            Fact::Sealing(writer) if owners.get(writer).is_some_and(|it| !excuses.is_away(*it)) => {
                return Err((position, "an unharmed mount was sealed".into()));
            }
            Fact::Returned(returned) => {
                if let (Ok(Answer::Inode(ino)), Some(batch)) = (&returned.answer, returned.batch)
                    && chronicle.survives(batch)
                {
                    made.insert(*ino);
                }
                if excuses.cover(event.process, &returned.call) {
                    continue;
                }
                let may_queue = matches!(returned.call, Call::Lock(..) | Call::CollectGarbage);
                let stall = event.at.saturating_sub(returned.began.1.max(disturbed_at));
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
                    _ if !may_queue && stall > STALL_MAX => "an unharmed mount stalled",
                    _ => continue,
                };
                return Err((position, why.into()));
            }
            _ => {}
        }
    }
    Ok(())
}

impl Excuses {
    fn note(&mut self, Event { process, fact, .. }: &Event) {
        let process = *process;
        match fact {
            Fact::Harmed => _ = self.harmed.insert(process),
            Fact::Leaving | Fact::Killed => _ = self.leaving.insert(process),
            Fact::KeysRefused => self.keys_were_refused = true,
            Fact::MountedReadOnly => _ = self.read_only.insert(process),
            Fact::Unattended => _ = self.unattended.insert(process),
            _ => {}
        }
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
