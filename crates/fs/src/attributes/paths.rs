//! Looking at many paths in one go, for callers that would otherwise `lstat` each of them.

use std::collections::BTreeSet;

use tarn_coordination::Transaction;
use tarn_format::{Attributes, Entry, Ino, Key, Kind, Part};

use super::Inodes;
use crate::{Result, Stat, inode};

/// How many paths share a transaction, and so a turn at the mount's lock.
const PATHS_PER_TRANSACTION: usize = 16;

/// The directories that led to the last path. Paths in sorted order share most of theirs.
#[derive(Clone)]
struct Trail<'a> {
    start: Ino,
    hidden: &'a BTreeSet<Ino>,
    /// Each directory below `start`, with its name.
    steps: Vec<(&'a [u8], Ino)>,
}

impl Inodes {
    /// The attributes of each of `paths`, which are relative to the directory `start`.
    ///
    /// No symbolic link is followed. A path gives `None` if it is absent, or if it meets one of the
    /// `hidden` inodes or a directory that `may_search` refuses.
    ///
    /// Each answer is as fresh as a `stat`, and a directory's
    /// times include every change of its names that has returned, even one that nobody has synced.
    pub async fn stat_paths(
        &self,
        start: Ino,
        paths: &[&[u8]],
        hidden: &BTreeSet<Ino>,
        may_search: impl Fn(&Attributes) -> bool,
    ) -> Result<Vec<Option<Stat>>> {
        if !may_search(&self.stat(start).await?.attributes) {
            return Ok(vec![None; paths.len()]);
        }
        let mut stats = Vec::with_capacity(paths.len());
        let mut trail = Trail { start, hidden, steps: Vec::new() };
        while stats.len() < paths.len() {
            let mut count = PATHS_PER_TRANSACTION;
            let inspected = self.context.inspect(|transaction| {
                // An attempt that has to be repeated tries one path alone. It might never hold the
                // leases of many at one moment, if other mounts keep changing them.
                let group = paths[stats.len()..].iter().take(std::mem::replace(&mut count, 1));
                let mut trail = trail.clone();
                let stat = |path| match trail.follow(transaction, path, &may_search)? {
                    Some(ino) => self.stat_with_names(transaction, ino).map(Some),
                    None => Ok(None),
                };
                Ok((group.copied().map(stat).collect::<Result<Vec<_>>>()?, trail))
            });
            let (more, further) = inspected.await?;
            stats.extend(more);
            trail = further;
        }
        Ok(stats)
    }

    /// A directory's times take no lease, but they travel in the same batches as its names.
    fn stat_with_names(&self, transaction: &mut Transaction<'_>, ino: Ino) -> Result<Stat> {
        let stat = self.context.stat_in(transaction, ino)?;
        if stat.attributes.kind == Kind::Directory {
            transaction.scan(&Key::family(ino, Part::Entry(b"")), 0)?;
        }
        Ok(stat)
    }
}

impl<'a> Trail<'a> {
    /// What `path` names. The empty path is `start` itself.
    fn follow(
        &mut self,
        transaction: &mut Transaction<'_>,
        path: &'a [u8],
        may_search: impl Fn(&Attributes) -> bool,
    ) -> Result<Option<Ino>> {
        if path.is_empty() {
            return Ok(Some(self.start));
        }
        let mut names = path.split(|byte| *byte == b'/');
        let last = names.next_back().expect("a split has a part");
        let mut directory = self.start;
        for (depth, name) in names.enumerate() {
            if self.steps.get(depth).is_none_or(|(known, _)| *known != name) {
                self.steps.truncate(depth);
                match self.entry(transaction, directory, name)? {
                    Some(Entry { ino, kind: Kind::Directory })
                        if may_search(&inode::load(transaction, ino)?) =>
                    {
                        self.steps.push((name, ino));
                    }
                    _ => return Ok(None),
                }
            }
            directory = self.steps[depth].1;
        }
        Ok(self.entry(transaction, directory, last)?.map(|entry| entry.ino))
    }

    fn entry(
        &self,
        transaction: &mut Transaction<'_>,
        directory: Ino,
        name: &[u8],
    ) -> Result<Option<Entry>> {
        let entry: Option<Entry> = transaction.get(&inode::entry_key(directory, name)?)?;
        Ok(entry.filter(|entry| !self.hidden.contains(&entry.ino)))
    }
}
