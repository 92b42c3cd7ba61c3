//! Work that another mount will build on is stored: a lock holder's, and whatever an fsync found.

use std::collections::{BTreeMap, BTreeSet};

use tarn_format::Ino;

use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Call, Event, Fact, Returned};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    // The changes that are lost, by where they were made.
    let mut lost = BTreeMap::new();
    let (mut owners, mut sealed) = (BTreeMap::new(), BTreeSet::new());
    let mut sealed_writers = BTreeSet::new();
    let read_only_mounts = chronicle.read_only_mounts();
    for (position, Event { process, fact, .. }) in chronicle.history.iter().enumerate() {
        let returned = match fact {
            Fact::Returned(returned) => returned,
            Fact::Joined(writer) => {
                owners.insert(writer, process);
                // A first steward that was paused during its swap can be sealed before it learns that it has won.
                sealed.extend(sealed_writers.contains(writer).then_some(process));
                continue;
            }
            Fact::Sealing(writer) => {
                sealed_writers.insert(writer);
                sealed.extend(owners.get(writer).copied());
                continue;
            }
            Fact::Resumed => {
                sealed.insert(process);
                continue;
            }
            Fact::Revived => {
                lost.retain(|_, (maker, _)| *maker != process);
                continue;
            }
            _ => continue,
        };
        if returned.batch.is_some_and(|it| !chronicle.survives(it)) && !returned.call.is_locking() {
            lost.insert(position, (process, returned));
        }
        let missing = lost.range(..returned.began.0).find(|(_, (maker, change))| {
            match (&returned.call, &returned.answer) {
                (Call::Unlock(..), Ok(_)) => {
                    returned.batch.is_some()
                        && *maker == process
                        && change.has_ended_by(returned.began.0)
                }
                // A sealed mount may have taken its change with it before the fsync could ask for it.
                (Call::Sync(cover), Ok(_)) => {
                    changes(change, cover.ino)
                        && !sealed.contains(maker)
                        && !read_only_mounts.contains(process)
                }
                _ => false,
            }
        });
        if let Some((made, _)) = missing {
            return Err((position, format!("it did not wait for #{made}, which is lost")));
        }
    }
    Ok(())
}

/// Whether `change` is to the bytes, the attributes or the names of `ino`.
fn changes(change: &Returned, ino: Ino) -> bool {
    change.call.inodes().contains(&ino)
}
