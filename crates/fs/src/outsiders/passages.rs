//! The directories through which an outsider may have just been let.
//!
//! A walk of a tree must not make a new directory pass for one.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_host::Moment;

/// How long an outsider that has been let through a directory may take to reach the next name.
const PASSAGE: Duration = Duration::from_secs(5);
const SHARDS: usize = 31;
const DIRECTORIES_PER_SHARD: usize = 256;

#[derive(Default)]
pub(super) struct Passages([Mutex<Shard>; SHARDS]);

#[derive(Default)]
struct Shard {
    ends: BTreeMap<Ino, Moment>,
    /// The latest end that there has been no room for, and the greatest inode number that any such may belong to.
    overflow: (Moment, u64),
}

impl Passages {
    pub(super) fn note(&self, directory: Ino, now: Moment) {
        let Shard { ends, overflow } = &mut *self.shard(directory).lock();
        let end = ends.entry(directory).or_default();
        *end = (now + PASSAGE).max(*end);
        if ends.len() > DIRECTORIES_PER_SHARD
            && let Some((Ino(oldest), end)) = ends.pop_first()
            && now < end
        {
            let (latest, greatest) = if now < overflow.0 { *overflow } else { Default::default() };
            *overflow = (latest.max(end), greatest.max(oldest));
        }
    }

    pub(super) fn may_be_in(&self, directory: Ino, now: Moment) -> bool {
        let Shard { ends, overflow: (latest, greatest) } = &*self.shard(directory).lock();
        ends.get(&directory).is_some_and(|end| now < *end)
            || now < *latest && directory.0 <= *greatest
    }

    fn shard(&self, directory: Ino) -> &Mutex<Shard> {
        &self.0[(directory.0 % SHARDS as u64) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_passage_is_forgotten_early_and_a_long_walk_leaves_new_directories_free() {
        let (passages, at) = (Passages::default(), |ms| Moment(Duration::from_millis(ms)));
        let walked = || (0..50_000).map(|step| (Ino(step * 7919 % 50_000), step / 10));
        walked().for_each(|(ino, ms)| passages.note(ino, at(ms)));
        assert!(walked().all(|(ino, ms)| passages.may_be_in(ino, at(ms + 4999))));
        assert!((50_000..51_000).all(|new| !passages.may_be_in(Ino(new), at(5000))));
        assert!(walked().all(|(ino, _)| !passages.may_be_in(ino, at(10_000))));
        assert!(passages.0.iter().all(|it| it.lock().ends.len() <= DIRECTORIES_PER_SHARD));
    }
}
