//! Finding the writes of other mounts that a call would publish or confirm.

use std::collections::{BTreeMap, BTreeSet};

use tarn_format::{Ino, Kind};
use tarn_fs::RenameMode;

use crate::history::{Answer, Call, Event, Fact, Name, ProcessId, Returned};

/// The other processes that had uncommitted writes to the file of `call` at some time during it. It is the last of `history`.
/// A directory's rename is taken to concern every file.
pub(super) fn debtors(history: &[Event], call: &Returned) -> BTreeSet<ProcessId> {
    let own = history.last().expect("the call is there");
    let (mut names, mut directories, mut unsaved) =
        (BTreeMap::<&Name, &Ino>::new(), BTreeSet::<Ino>::new(), BTreeSet::new());
    let moving = match &call.call {
        Call::Rename(from, to, RenameMode::Exchange) => vec![from, to],
        Call::Rename(from, ..) => vec![from],
        _ => Vec::new(),
    };
    // A name may pass from one file to another while the call waits.
    let mut named = BTreeSet::new();
    for (position, Event { process, fact, .. }) in history.iter().enumerate() {
        if position >= call.began.0 {
            named.extend(moving.iter().filter_map(|name| names.get(name).copied()));
        }
        let Fact::Returned(Returned { call: other, answer: Ok(answer), ended, .. }) = fact else {
            continue;
        };
        match (other, answer) {
            (Call::Make(name, _) | Call::Lookup(name), Answer::Inode(ino))
            | (Call::Link(ino, name), _) => {
                directories.extend(matches!(other, Call::Make(_, Kind::Directory)).then_some(ino));
                names.insert(name, ino);
            }
            (Call::Rename(from, to, mode), _) => {
                let replaced = names.get(from).copied().and_then(|ino| names.insert(to, ino));
                names.extend(
                    replaced.filter(|_| *mode == RenameMode::Exchange).map(|it| (from, it)),
                );
            }
            (Call::Stage(ino, _), _) => _ = unsaved.insert((*process, ino)),
            (Call::Commit(ino, _), _) if ended.is_some_and(|ended| ended.0 < call.began.0) => {
                unsaved.remove(&(*process, ino));
            }
            _ => {}
        }
    }
    let files: Vec<&Ino> = match &call.call {
        Call::Rename(..) => named.into_iter().collect(),
        Call::Link(ino, _) | Call::SetMode(ino, _) if !directories.contains(ino) => vec![ino],
        Call::Sync(cover) if !directories.contains(&cover.ino) => vec![&cover.ino],
        _ => Vec::new(),
    };
    let is_concerned = |ino| files.iter().any(|it| *it == ino || directories.contains(*it));
    unsaved.retain(|(process, ino)| *process != own.process && is_concerned(*ino));
    unsaved.into_iter().map(|(process, _)| process).collect()
}
