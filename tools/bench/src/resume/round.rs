//! One round of work: what each worker does in each phase, and how its answers are checked.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::Job;
use crate::process::output;
use crate::testbed::Testbed;
use crate::workspace::{self, Program, SmallFile, Test, git, make};
use crate::{files, parallel};

const TESTS_AT_ONCE: usize = 8;

/// Worker 0 is the editor, and the others are builders and testers in turn. With fewer than three,
/// the editor takes the missing roles.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Worker {
    pub(crate) index: usize,
    pub(crate) of: usize,
}

#[derive(Clone, Copy)]
enum Role {
    Builder = 1,
    Tester = 2,
}

impl Worker {
    fn edits(self) -> bool {
        self.index == 0
    }

    /// This worker's part of what all those in `role` have to do: an unbroken run of it.
    fn share<T>(self, role: Role, all: impl Iterator<Item = T>) -> Vec<T> {
        let mut team: Vec<_> = (role as usize..self.of).step_by(2).collect();
        if team.is_empty() {
            team.push(0);
        }
        let all: Vec<_> = all.collect();
        let count = all.len();
        let is_mine = |position: usize| team[position * team.len() / count] == self.index;
        all.into_iter().enumerate().filter(|(at, _)| is_mine(*at)).map(|(_, item)| item).collect()
    }
}

/// One worker's part in a round, with all that can be worked out before the clock starts.
#[derive(Serialize, Deserialize)]
pub(crate) struct Round {
    pub(super) worker: Worker,
    number: usize,
    /// How many commits the session makes after this round's.
    commits_after: usize,
    first_file: SmallFile,
    edits: Vec<SmallFile>,
    archives: Vec<PathBuf>,
    objects: Vec<String>,
    executables: Vec<String>,
    tests: Vec<Test>,
}

pub(crate) type Step = fn(&Round, &Path) -> Result<()>;

impl Round {
    pub(crate) const STEPS: [(&'static str, Step); 7] = [
        ("status", Self::status),
        ("save", Self::save),
        ("unpack", Self::unpack),
        ("compile", Self::compile),
        ("link", Self::link),
        ("test", Self::test),
        ("commit", Self::commit),
    ];

    /// The cold (`half` 0) or warm (`half` 1) round of a volume's `session`th session.
    pub(crate) fn new(
        testbed: &Testbed,
        worker: Worker,
        job: Job,
        session: usize,
        half: usize,
    ) -> Result<Self> {
        let workspace = &testbed.workspace;
        let number = (0..session).map(|earlier| job.rounds_in(earlier)).sum::<usize>() + half + 1;
        let first = session * workspace.programs_per_round * job.drift / 100;
        let programs: Vec<Program> = (first..first + workspace.programs_per_round)
            .map(|program| workspace.program(program % workspace.programs))
            .collect();
        let programs = || programs.iter().copied();

        let mut archives = Vec::new();
        if worker.edits() {
            let files: Vec<_> = (0..workspace.package_files).collect();
            for part in files.chunks(files.len().div_ceil(job.archives)) {
                let archive = testbed.fresh_path("package");
                let files = part.iter().map(|&index| workspace.package_file(number, index));
                workspace::pack(files, &archive)?;
                archives.push(archive);
            }
        }
        let tests = programs().enumerate().flat_map(|(at, program)| program.tests(number, at));
        Ok(Self {
            worker,
            number,
            commits_after: job.rounds_in(session) - 1 - half,
            first_file: workspace.program(first % workspace.programs).unit(1),
            edits: programs().flat_map(|program| program.edits(number)).collect(),
            archives,
            objects: worker.share(Role::Builder, programs().flat_map(Program::objects)),
            executables: worker.share(Role::Builder, programs().map(Program::executable)),
            tests: worker.share(Role::Tester, tests),
        })
    }

    /// The same round, in a session that ends with it.
    pub(crate) fn into_last(self) -> Self {
        Self { commits_after: 0, ..self }
    }

    /// Whether this worker has anything to do in the step of that name.
    pub(crate) fn has_work_in(&self, step: &str) -> bool {
        match step {
            "compile" => !self.objects.is_empty(),
            "link" => !self.executables.is_empty(),
            "test" => !self.tests.is_empty(),
            _ => self.worker.edits(),
        }
    }

    fn status(&self, root: &Path) -> Result<()> {
        if !self.worker.edits() {
            return Ok(());
        }
        workspace::expect_clean(root)?;
        self.first_file.verify(root)
    }

    /// Saves as careful editors do: write a new file, fsync it, and rename it over the old one.
    fn save(&self, root: &Path) -> Result<()> {
        for edit in self.edits.iter().filter(|_| self.worker.edits()) {
            let draft = root.join(format!("{}~", edit.path));
            let mut file = File::create(&draft)?;
            file.write_all(edit.text.as_bytes())?;
            file.sync_all()?;
            files::close(file)?;
            fs::rename(draft, root.join(&edit.path))?;
        }
        Ok(())
    }

    fn unpack(&self, root: &Path) -> Result<()> {
        parallel::all(&self.archives, |archive| workspace::unpack(archive, root)).map(drop)
    }

    fn compile(&self, root: &Path) -> Result<()> {
        build_exactly(root, &self.objects)
    }

    fn link(&self, root: &Path) -> Result<()> {
        build_exactly(root, &self.executables)
    }

    fn test(&self, root: &Path) -> Result<()> {
        parallel::map(&self.tests, TESTS_AT_ONCE, |Test { command, log }| {
            output(Command::new("sh").args(["-c", command]).current_dir(root))?;
            let found = fs::read_to_string(root.join(&log.path))?;
            ensure!(found == log.text, "{} holds {found:?}, not {:?}", log.path, log.text);
            Ok(())
        })?;
        Ok(())
    }

    fn commit(&self, root: &Path) -> Result<()> {
        if self.worker.edits() {
            git(root, &["commit", "--all", &format!("--message=round {}", self.number)])?;
        }
        Ok(())
    }

    /// Does on one host's own disk what other hosts have done of a step. This must be a whole round.
    pub(super) fn catch_up(
        &self,
        (name, step): (&str, Step),
        root: &Path,
        has_editor: bool,
    ) -> Result<()> {
        match name {
            "compile" => make(root, &self.objects).map(drop),
            "link" => make(root, &self.executables).map(drop),
            _ if has_editor || name == "test" => Ok(()),
            _ => step(self, root),
        }
    }

    /// Removes what a killed worker may have left half made of a step. Tells whether it got to the end.
    pub(super) fn salvage(&self, step: &str, root: &Path) -> Result<bool> {
        let locks = ["index", "HEAD", "refs/heads/main"].map(|name| format!(".git/{name}.lock"));
        let headers = self.objects.iter().map(|object| object.replace(".o", ".d"));
        let doubtful = match step {
            "compile" => self.objects.iter().cloned().chain(headers).collect(),
            "link" => self.executables.clone(),
            "status" | "commit" => locks.to_vec(),
            _ => Vec::new(),
        };
        output(Command::new("rm").arg("-f").args(doubtful).current_dir(root))?;
        let newest = || git(root, &["log", "-1", "--format=%s"]);
        let has_committed = step == "commit" && newest()? == format!("round {}\n", self.number);
        if has_committed {
            git(root, &["reset", "--quiet"])?;
        }
        Ok(has_committed)
    }

    /// Checks from the last worker that the commit holds just the edits, and follows the one before.
    pub(crate) fn audit(&self, root: &Path) -> Result<()> {
        if self.worker.index != self.worker.of - 1 {
            return Ok(());
        }
        let commit = format!("HEAD~{}", self.commits_after);
        let history = git(root, &["log", "-2", "--format=%s", &commit])?;
        let expected = format!("round {}\nround {}\n", self.number, self.number - 1);
        ensure!(history == expected, "the history is {history:?}, not {expected:?}");
        let changed = git(root, &["diff-tree", "-r", "--no-commit-id", "--name-only", &commit])?;
        ensure!(changed.lines().count() == self.edits.len(), "{commit} changed:\n{changed}");
        for edit in &self.edits {
            let text = git(root, &["cat-file", "blob", &format!("{commit}:{}", edit.path)])?;
            ensure!(text == edit.text, "{commit} holds the wrong {}", edit.path);
        }
        Ok(())
    }

    /// Removes the round's package, so that the workspace is the same size at every resume.
    pub(crate) fn uninstall(&self, root: &Path) -> Result<()> {
        if self.worker.edits() {
            fs::remove_dir_all(root.join(workspace::package_directory(self.number)))?;
        }
        Ok(())
    }
}

/// Make goes by modification times, so a stale one shows as too little work, or too much.
fn build_exactly(root: &Path, goals: &[String]) -> Result<()> {
    if goals.is_empty() {
        return Ok(());
    }
    let commands = make(root, goals)?;
    let ran = commands.lines().filter(|line| line.starts_with("cc ")).count();
    ensure!(ran == goals.len(), "make ran {ran} commands for {} goals:\n{commands}", goals.len());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_goes_to_one_worker_and_testers_are_not_builders() {
        for of in 1..=25 {
            let shares = |role| (0..of).map(move |index| Worker { index, of }.share(role, 0..10));
            for role in [Role::Builder, Role::Tester] {
                assert!(shares(role).flatten().eq(0..10));
            }
            let both = shares(Role::Builder).zip(shares(Role::Tester));
            let overlap = both.filter(|(builds, tests)| !builds.is_empty() && !tests.is_empty());
            assert_eq!(overlap.count(), usize::from(of == 1));
        }
    }
}
