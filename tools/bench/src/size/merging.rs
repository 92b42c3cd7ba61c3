//! Comparing a large volume with a fork that has changed a few files all over it, and merging that.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};

use super::{FILES_PER_DIRECTORY, Trial};
use crate::parallel;
use crate::process::output;
use crate::seeded::Seeded;
use crate::testbed::Volume;
use crate::workspace::SmallFile;

const FORKS: usize = 3;
const CHANGED_FILES: usize = 100;
const THREADS: usize = 16;

impl Trial<'_> {
    /// Each merge is into a mount that has just come up, of a sibling, so that the volume stays as it is for the other steps.
    pub(super) fn merge_forks(&self) -> Result<()> {
        (0..FORKS).try_for_each(|turn| {
            let (ours, theirs) =
                (self.testbed.fork_volume(&self.volume)?, self.testbed.fork_volume(&self.volume)?);
            let mount = self.testbed.mount(&theirs)?;
            let files = self.edit(&mount.root, turn)?;
            mount.unmount()?;
            if turn == FORKS - 1 {
                output(&mut self.testbed.command_on("gc", &theirs)?)?;
            }
            let suffix = if turn == FORKS - 1 { " after a compaction" } else { "" };
            self.expect(&format!("diff{suffix}"), ("diff", &ours), theirs.url().as_ref(), &files)?;
            let mount = self.testbed.mount(&ours)?;
            self.expect(&format!("merge{suffix}"), ("merge", &theirs), &mount.root, &files)?;
            files.iter().try_for_each(|file| file.verify(&mount.root))?;
            self.expect("merge of nothing new", ("merge", &theirs), &mount.root, &[])?;
            mount.unmount()
        })
    }

    fn edit(&self, root: &Path, turn: usize) -> Result<Vec<SmallFile>> {
        let (mut choices, mut chosen) =
            (Seeded::new(self.tree.seed, &format!("merge {turn}")), BTreeSet::new());
        let count = self.tree.directories * FILES_PER_DIRECTORY;
        while chosen.len() < CHANGED_FILES.min(count) {
            chosen.insert(choices.below(count));
        }
        let edited = |SmallFile { path, text }| SmallFile { path, text: text + "edited" };
        let files = Vec::from_iter(chosen.into_iter().map(|index| edited(self.tree.file(index))));
        parallel::map(&files, THREADS, |file| file.create(root)).map(|_| files)
    }

    /// Times a command, which must list just `files` as modified.
    fn expect(
        &self,
        name: &str,
        (verb, volume): (&str, &Volume),
        other: &Path,
        files: &[SmallFile],
    ) -> Result<()> {
        let printed =
            self.time(name, || output(self.testbed.command_on(verb, volume)?.arg(other)))?;
        let expected = BTreeSet::from_iter(files.iter().map(|file| format!("M\t{}", file.path)));
        ensure!(
            BTreeSet::from_iter(printed.lines().map(String::from)) == expected,
            "{name} printed {printed}"
        );
        Ok(())
    }
}
