//! What each row of the table runs, and the answer by which it is checked.

use std::fmt;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use anyhow::{Result, bail};
use clap::ValueEnum;

use super::project::{self, Project, Projects};
use crate::parallel;
use crate::process::output;
use crate::seeded::{EMPTY_CHECKSUM, Seeded, checksum};
use crate::workspace::{git, walk};

const NPM_CI: &str = "npm ci --offline --ignore-scripts --no-audit --no-fund";

#[derive(Clone, Copy, ValueEnum)]
pub(crate) enum Row {
    /// `git status` in Django
    GitStatus,
    /// `rg` over Django
    Rg,
    /// eslint on the source of Express
    Eslint,
    /// `tsc` in a web application
    Tsc,
    /// eslint there, on the source of RxJS
    WebEslint,
    /// Vitest there, on four components
    Vitest,
    /// GNU ld on 2,000 objects
    Link,
    /// pytest on the tests of numpy.matrixlib
    Pytest,
    /// `import pandas`
    ImportPandas,
    /// `cargo build` of ripgrep, with nothing to do
    CargoBuild,
    /// 50 MB read in 512-byte pieces
    SmallReads,
    /// The same file 20 times over, in pieces of 32 KiB
    LargeReads,
    /// 100,000 reads of 4 KiB from that file, at random
    RandomReads,
    /// 10,000 stats of a file that is six names deep
    Stat,
    /// `find` over 60,000 files, with a stat of each
    Walk,
    /// The first ever read of 2,000 of those files, one at a time
    Scattered,
    /// `git clone` of Django, from the local disk
    GitClone,
    /// `git switch` from one release of Django to another
    GitSwitch,
    /// `git rebase` of 20 commits in Django
    GitRebase,
    /// `pip install numpy pandas pytest`, from wheels on the local disk
    PipInstall,
    /// `npm ci`, from a cache on the local disk
    NpmCi,
    /// The same for the web application
    WebNpmCi,
    /// `pnpm install`, from a store on the local disk, which it can link to only from that disk
    PnpmInstall,
    /// `uv pip install numpy pandas pytest`, from such a cache
    UvPipInstall,
    /// `./configure` of libsodium
    Configure,
}

pub(super) struct Plan {
    pub(super) project: Project,
    /// A project that the tool reads from the local disk.
    pub(super) also_needs: Option<Project>,
    pub(super) usage: Usage,
    /// Untimed work on a new volume, that makes it like a project in use.
    pub(super) settle: Option<fn(&Path) -> Result<()>>,
    work: Work,
}

#[derive(PartialEq)]
pub(super) enum Usage {
    /// The tool was also run before the volume was paused.
    Habit,
    /// Each run has a new volume, so that no earlier one foretells its reads.
    FirstRead,
    /// Each run has a new volume, and its answer is the tree that it leaves.
    Install,
}

enum Work {
    Script(&'static str),
    /// A script that changes nothing.
    Query(&'static str),
    /// System calls of our own, which change nothing and return a checksum.
    Calls(fn(&Path) -> Result<u64>),
}

impl Row {
    /// The rows that take seconds rather than minutes.
    pub(super) fn quick() -> Vec<Self> {
        let all = Self::value_variants().iter().copied();
        all.filter(|row| row.plan().usage != Usage::Install).collect()
    }

    pub(super) fn plan(self) -> Plan {
        use Work::{Calls, Query, Script};
        let habit = |project, work| Plan {
            project,
            work,
            usage: Usage::Habit,
            also_needs: None,
            settle: None,
        };
        let install =
            |project, script| Plan { usage: Usage::Install, ..habit(project, Script(script)) };
        match self {
            Self::GitStatus => Plan {
                settle: Some(refresh_git_index),
                ..habit(Project::Django, Script("git status --porcelain"))
            },
            Self::Rg => habit(Project::Django, Query("rg --no-config --count 'def get_\\w+' .")),
            Self::Eslint => habit(Project::Npm, Script("node_modules/.bin/eslint src")),
            Self::Tsc => habit(Project::Web, Query("node_modules/.bin/tsc --listFiles")),
            Self::WebEslint => habit(Project::Web, Query("node_modules/.bin/eslint src")),
            Self::Vitest => habit(
                Project::Web,
                Script(
                    "node_modules/.bin/vitest run --reporter=tap-flat >results; sed 's/ # time=.*//; s/ [0-9]* - / /' results",
                ),
            ),
            Self::Link => {
                habit(Project::Objects, Script("cc -fuse-ld=bfd -o program ./*.o; ./program"))
            }
            Self::LargeReads => habit(Project::TwoFiles, Calls(read_in_large_pieces)),
            Self::RandomReads => habit(Project::TwoFiles, Calls(read_at_random)),
            Self::GitRebase => Plan {
                settle: Some(refresh_git_index),
                ..install(
                    Project::Topic,
                    "GIT_COMMITTER_DATE='1800000000 +0000' git rebase --quiet main",
                )
            },
            Self::WebNpmCi => install(Project::WebBare, NPM_CI),
            Self::Pytest => habit(
                Project::Python,
                Script(
                    ".venv/bin/python -m pytest --quiet --disable-warnings --noconftest \
                     --pyargs numpy.matrixlib",
                ),
            ),
            Self::ImportPandas => habit(
                Project::Python,
                Script(".venv/bin/python -c 'import pandas; print(pandas.Series([1, 2]).sum())'"),
            ),
            Self::CargoBuild => habit(Project::Cargo, Script("cargo build --frozen 2>&1")),
            Self::SmallReads => habit(Project::TwoFiles, Calls(read_in_small_pieces)),
            Self::Stat => habit(Project::TwoFiles, Calls(stat_deep_file)),
            Self::Walk => habit(Project::ManyFiles, Query("find . -type f -printf '%p %s\\n'")),
            Self::Scattered => {
                Plan { usage: Usage::FirstRead, ..habit(Project::ManyFiles, Calls(read_scattered)) }
            }
            Self::GitClone => Plan {
                also_needs: Some(Project::Django),
                ..install(Project::Empty, "git clone --quiet --no-hardlinks $PROJECTS/django")
            },
            Self::GitSwitch => Plan {
                settle: Some(refresh_git_index),
                ..install(Project::Branches, "git switch --quiet old")
            },
            Self::PipInstall => install(
                Project::PythonBare,
                ".venv/bin/python -m pip install --quiet --no-index $PROJECTS/downloads/wheels/*.whl",
            ),
            Self::NpmCi => install(Project::NpmBare, NPM_CI),
            Self::PnpmInstall => {
                install(Project::Pnpm, "pnpm install --offline --frozen-lockfile --ignore-scripts")
            }
            Self::UvPipInstall => {
                install(Project::Uv, "uv pip install --no-index $PROJECTS/downloads/wheels/*.whl")
            }
            Self::Configure => install(Project::Autoconf, "./configure"),
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no row is hidden").get_name())
    }
}

impl Plan {
    pub(super) fn leaves_no_trace(&self) -> bool {
        !matches!(self.work, Work::Script(_))
    }
}

impl Row {
    pub(super) fn perform(
        self,
        root: &Path,
        projects: &Projects,
        wrapper: &[String],
        this_program: &Path,
    ) -> Result<Answer> {
        Ok(Answer(match self.plan().work {
            Work::Script(script) | Work::Query(script) => {
                let printed = output(&mut projects.shell(script, root, wrapper))?;
                printed.replace(&*root.to_string_lossy(), "")
            }
            Work::Calls(_) if wrapper.is_empty() => self.make_calls(root)?,
            Work::Calls(_) => {
                let mut shell = projects.shell(r#"exec "$0" calls "$1" "$2""#, root, wrapper);
                output(shell.arg(this_program).arg(self.to_string()).arg(root))?
            }
        }))
    }

    /// Does the work of a row that runs no tool, and returns its answer.
    pub(crate) fn make_calls(self, root: &Path) -> Result<String> {
        let Work::Calls(calls) = self.plan().work else { bail!("{self} runs a tool") };
        Ok(format!("checksum {:x}", calls(root)?))
    }
}

/// Parts of the names of files that hold times, inode numbers or the like.
const VARYING: [&str; 7] =
    [".pyc", "/RECORD", ".venv/bin/", ".git/index", ".git/logs/", ".modules.yaml", "config.log"];

/// Lines that must be the same on every filesystem, apart from their order and any timings.
pub(crate) struct Answer(String);

impl Answer {
    /// The name, mode and contents of every file that an installer wrote.
    pub(crate) fn of_tree(root: &Path) -> Result<Self> {
        Self::of_moved_tree(root, root)
    }

    /// The same, if the installer saw `root` at `place`.
    pub(super) fn of_moved_tree(root: &Path, place: &Path) -> Result<Self> {
        let describe = |(path, metadata): &(std::path::PathBuf, fs::Metadata)| {
            let (name, path) = (path.to_string_lossy(), root.join(path));
            let contents = match metadata.is_symlink() {
                true => fs::read_link(path)?.into_os_string().into_encoded_bytes(),
                false => fs::read(path)?,
            };
            let contents = match String::from_utf8(contents) {
                Ok(text) => text.replace(&*place.to_string_lossy(), "").into_bytes(),
                Err(binary) => binary.into_bytes(),
            };
            let sum = match VARYING.iter().any(|part| name.contains(part)) {
                true => u64::from(contents.is_empty()),
                false => checksum(EMPTY_CHECKSUM, &contents),
            };
            Ok(format!("{name} {:o} {sum:x}", metadata.mode()))
        };
        Ok(Self(parallel::map(&walk(root)?.files, 64, describe)?.join("\n")))
    }

    pub(super) fn first_difference(&self, expected: &Self) -> Option<String> {
        let (ours, theirs) = (self.lines(), expected.lines());
        let at = (0..ours.len().max(theirs.len())).find(|&at| ours.get(at) != theirs.get(at))?;
        Some(format!("{:?}, where the local disk has {:?}", ours.get(at), theirs.get(at)))
    }

    fn lines(&self) -> Vec<&str> {
        let mut lines: Vec<_> = self.0.lines().map(without_timing).collect();
        lines.sort_unstable();
        lines
    }
}

/// Both pytest and cargo end with a line like "240 passed in 1.3s".
fn without_timing(line: &str) -> &str {
    match line.rsplit_once(" in ") {
        Some((start, end)) if end.starts_with(|first: char| first.is_ascii_digit()) => start,
        _ => line,
    }
}

/// Lets git note the new inode numbers of a copied checkout.
fn refresh_git_index(root: &Path) -> Result<()> {
    // Git is about to read these one by one, which would take minutes at a request each.
    let tracked = git(root, &["ls-files", "-z"])?;
    let tracked: Vec<_> = tracked.split_terminator('\0').collect();
    parallel::map(&tracked, 64, |path| Ok(fs::read(root.join(path)).is_ok()))?;
    git(root, &["update-index", "-q", "--refresh"]).map(drop)
}

fn read_in_small_pieces(root: &Path) -> Result<u64> {
    let mut file = File::open(root.join(project::LARGE_FILE))?;
    let (mut piece, mut sum) = ([0; 512], EMPTY_CHECKSUM);
    loop {
        match file.read(&mut piece)? {
            0 => return Ok(sum),
            length => sum = checksum(sum, &piece[..length]),
        }
    }
}

fn read_in_large_pieces(root: &Path) -> Result<u64> {
    const PIECE: usize = 32 << 10;
    read_pieces(root, PIECE, (0..20).flat_map(|_| 0..project::LARGE_FILE_BYTES / PIECE))
}

fn read_at_random(root: &Path) -> Result<u64> {
    const PIECE: usize = 4 << 10;
    let mut random = Seeded::new(0, "pieces");
    read_pieces(root, PIECE, (0..100_000).map(|_| random.below(project::LARGE_FILE_BYTES / PIECE)))
}

/// Each piece is summed by words, since a checksum of its bytes would take longer than the read.
fn read_pieces(
    root: &Path,
    length: usize,
    mut numbers: impl Iterator<Item = usize>,
) -> Result<u64> {
    let (file, mut piece) = (File::open(root.join(project::LARGE_FILE))?, vec![0; length]);
    numbers.try_fold(EMPTY_CHECKSUM, |so_far, number| {
        file.read_exact_at(&mut piece, (number * length) as u64)?;
        let words = piece.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        Ok(checksum(so_far, &words.fold(0, u64::wrapping_add).to_le_bytes()))
    })
}

fn stat_deep_file(root: &Path) -> Result<u64> {
    let path = root.join(project::DEEP_FILE);
    (0..10_000).map(|_| Ok(fs::metadata(&path)?.len())).sum()
}

fn read_scattered(root: &Path) -> Result<u64> {
    const READS: usize = 2000;
    let mut random = Seeded::new(0, "scattered");
    let mut unread = Vec::from_iter(0..project::MANY_FILES);
    (0..READS).try_fold(EMPTY_CHECKSUM, |sum, _| {
        let index = unread.swap_remove(random.below(unread.len()));
        Ok(checksum(sum, &fs::read(root.join(project::small_file(index)))?))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_may_differ_only_in_order_and_timings() {
        let differ = |one: &str, other: &str| {
            Answer(one.into()).first_difference(&Answer(other.into())).is_some()
        };
        assert!(!differ("a\n3 passed in 1.2s", "3 passed in 0.4s\na"));
        assert!(differ("3 passed in 1.2s", "2 passed in 1.2s"));
        assert!(differ("a", "a\nb"));
        assert!(differ("error in a.js", "error in b.js"));
    }
}
