//! Tools that look at every file of a large volume, each in a `tarn run` on a mount that has just come up.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};

use super::{FILES_PER_DIRECTORY, Trial};
use crate::process::output;
use crate::seeded::Seeded;
use crate::testbed::Target;
use crate::workspace::{SmallFile, git};

const RESUMES: usize = 3;

impl Trial<'_> {
    pub(super) fn grep_on_disk(&self, source: &Path) -> Result<()> {
        (0..RESUMES).try_for_each(|turn| {
            self.time("grep on the disk", || self.grep(Target::Disk, source, turn))
        })
    }

    pub(super) fn grep_after_resumes(&self) -> Result<()> {
        (0..RESUMES)
            .try_for_each(|turn| self.on_a_mount("grep", |root| self.grep(Target::Run, root, turn)))
    }

    fn grep(&self, target: Target, root: &Path, turn: usize) -> Result<()> {
        let file = self.chosen_file(turn);
        let line = file.text.lines().max_by_key(|line| line.len()).expect("no file is empty");
        let found = self.ask(target, root, &["grep", "-rlF", "--exclude-dir=.git", "-e", line])?;
        ensure!(found.trim_end() == file.path, "grep found {found:?}, and not {}", file.path);
        Ok(())
    }

    pub(super) fn track_on_disk(&self, source: &Path) -> Result<()> {
        git(source, &["init"])?;
        // So that every blob goes straight into one pack, as after a clone.
        git(source, &["-c", "core.bigFileThreshold=1", "add", "."])?;
        git(source, &["commit", "--quiet", "--message=everything"])?;
        git(source, &["repack", "-d"])?;
        (0..RESUMES).try_for_each(|_| {
            self.time("status on the disk", || self.status(Target::Disk, source, ""))
        })
    }

    /// Each session edits a file, which the next one's `git status` must find.
    pub(super) fn status_after_resumes(&self) -> Result<()> {
        let mut mount = self.testbed.mount_alone(&self.volume)?;
        // Git reads every file once, since the import gave them new inode numbers.
        self.time("the first status", || self.status(Target::Run, &mount.root, ""))?;
        for turn in 0..RESUMES {
            self.time("a warm status", || self.status(Target::Run, &mount.root, ""))?;
            let file = self.chosen_file(turn);
            fs::write(mount.root.join(&file.path), "edited")?;
            mount.unmount()?;
            mount = self.testbed.mount_alone(&self.volume)?;
            let edited = format!(" M {}\n", file.path);
            self.time("status", || self.status(Target::Run, &mount.root, &edited))?;
            file.create(&mount.root)?;
        }
        mount.unmount()
    }

    fn status(&self, target: Target, root: &Path, expected: &str) -> Result<()> {
        let found = self.ask(target, root, &["git", "status", "--porcelain"])?;
        ensure!(found == expected, "git status said {found:.200?}, and not {expected:?}");
        Ok(())
    }

    fn chosen_file(&self, turn: usize) -> SmallFile {
        let mut choices = Seeded::new(self.tree.seed, &format!("search {turn}"));
        self.tree.file(choices.below(self.tree.directories * FILES_PER_DIRECTORY))
    }

    fn ask(&self, target: Target, root: &Path, words: &[&str]) -> Result<String> {
        let mut command = Command::new("env");
        command.args(["GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1"]);
        output(
            command
                .args(self.testbed.wrapper(target, root, self.testbed.user)?)
                .args(words)
                .current_dir(root),
        )
    }
}
