//! The sample workspace: sources in a git repository, a deep tree of small dependencies, a few
//! large files, and the outputs of a finished build. Every byte follows from the seed.

mod programs;
mod tools;
mod tree;

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

pub(crate) use self::programs::{Program, Test};
pub(crate) use self::tools::{expect_clean, git, make, pack, unpack};
pub(crate) use self::tree::walk;
use crate::seeded::Seeded;
use crate::{files, parallel};

pub(crate) const LARGE_FILES: usize = 4;
pub(crate) const FILES_PER_DEPENDENCY: usize = 40;
pub(crate) const MEBIBYTE: usize = 1 << 20;

#[derive(clap::Args)]
#[command(next_help_heading = "The workspace", about = None)]
#[group(id = "workspace")]
pub(crate) struct Options {
    #[arg(long, global = true, default_value = "full")]
    size: Size,
    /// Decides every file's contents and every random choice.
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    /// Grow the workspace to this many files, by adding dependencies.
    #[arg(long, global = true)]
    files: Option<usize>,
    /// The total size of the large files, in MiB.
    #[arg(long, global = true)]
    large_mb: Option<usize>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Size {
    /// 2,000 files, 400 of them tracked. A round unpacks 20 and compiles 10.
    Small,
    /// 60,000 files, 10,000 of them tracked. A round unpacks 500 and compiles 200.
    Full,
}

/// The workspace's shape. Figures are comparable only while these sizes stay as they are.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct Workspace {
    pub(crate) seed: u64,
    /// Not counting the few in `.git`.
    pub(crate) files: usize,
    tracked_files: usize,
    pub(crate) programs: usize,
    pub(crate) units_per_program: usize,
    pub(crate) programs_per_round: usize,
    pub(crate) package_files: usize,
    pub(crate) large_file_mb: usize,
}

impl Options {
    pub(crate) fn describe(&self) -> Workspace {
        let mut workspace = match self.size {
            Size::Small => Workspace::small(self.seed),
            Size::Full => Workspace::full(self.seed),
        };
        workspace.files = workspace.files.max(self.files.unwrap_or(0));
        if let Some(total) = self.large_mb {
            workspace.large_file_mb = (total / LARGE_FILES).max(1);
        }
        workspace
    }
}

/// A small file, named from the root of the workspace.
#[derive(Serialize, serde::Deserialize)]
pub(crate) struct SmallFile {
    pub(crate) path: String,
    pub(crate) text: String,
}

impl SmallFile {
    /// Writes the file, and any directories that it lacks.
    pub(crate) fn create(&self, root: &Path) -> Result<()> {
        let path = root.join(&self.path);
        fs::create_dir_all(path.parent().expect("a file has a parent"))?;
        files::write(&path, self.text.as_bytes()).with_context(|| format!("cannot write {path:?}"))
    }

    pub(crate) fn verify_size(&self, root: &Path) -> Result<()> {
        let length = fs::metadata(root.join(&self.path))?.len();
        ensure!(length == self.text.len() as u64, "{} has the wrong size", self.path);
        Ok(())
    }

    /// Reads the file, and fails unless it holds the right bytes.
    pub(crate) fn verify(&self, root: &Path) -> Result<()> {
        let path = root.join(&self.path);
        let found = fs::read(&path).with_context(|| format!("cannot read {path:?}"))?;
        let (got, wanted) = (found.len(), self.text.len());
        ensure!(found == self.text.as_bytes(), "wrong bytes in {path:?} ({got} for {wanted})");
        Ok(())
    }
}

impl Workspace {
    pub(crate) fn small(seed: u64) -> Self {
        Self {
            seed,
            files: 2_000,
            tracked_files: 400,
            programs: 6,
            units_per_program: 5,
            programs_per_round: 2,
            package_files: 20,
            large_file_mb: 2,
        }
    }

    fn full(seed: u64) -> Self {
        Self {
            seed,
            files: 60_000,
            tracked_files: 10_000,
            programs: 50,
            units_per_program: 20,
            programs_per_round: 10,
            package_files: 500,
            large_file_mb: 64,
        }
    }

    /// Writes the workspace under `root`, commits its sources and builds them.
    pub(crate) fn generate(&self, root: &Path) -> Result<()> {
        fs::create_dir(root).with_context(|| format!("cannot create {root:?}"))?;
        parallel::map(&self.tracked(), 8, |file| file.create(root))?;
        let dependencies: Vec<_> = (0..self.dependency_files()).collect();
        parallel::map(&dependencies, 8, |&index| self.dependency(index).create(root))?;
        fs::create_dir(root.join("data"))?;
        parallel::all(0..LARGE_FILES, |&index| {
            let (path, contents) = self.large_file(index);
            let mut file = fs::File::create(root.join(path))?;
            for block in 0..self.large_file_mb {
                file.write_all(&contents.noise(block * MEBIBYTE, MEBIBYTE))?;
            }
            Ok(())
        })?;

        git(root, &["init", "--quiet", "--template=", "--initial-branch=main"])?;
        git(root, &["add", "."])?;
        git(root, &["commit", "--quiet", "--message=round 0"])?;
        // One pack and no loose objects, as after a clone.
        git(root, &["repack", "-adq", "--window=0"])?;
        make(root, &[]).map(drop)
    }

    /// Every file in the repository's first commit.
    pub(crate) fn tracked(&self) -> Vec<SmallFile> {
        let mut files = self.build_rules();
        files.extend((0..self.programs).flat_map(|index| self.program(index).sources()));
        let others = (0..self.tracked_files - files.len()).map(|index| {
            let (area, module) = (index / 400, index / 16);
            self.small_file(format!("app/area{area}/module{module}/source{index}.ts"))
        });
        files.extend(others);
        files
    }

    pub(crate) fn dependency_files(&self) -> usize {
        // An object and a list of headers for each unit, and the program itself.
        let outputs = self.programs * (2 * self.units_per_program + 1);
        self.files - self.tracked_files - outputs - LARGE_FILES
    }

    /// Each dependency is a run of files that starts with a C header.
    pub(crate) fn dependency(&self, index: usize) -> SmallFile {
        let number = index / FILES_PER_DEPENDENCY;
        let macro_name = format!("DEPENDENCY_{number}");
        let (directory, index) = (dependency_directory(number), index % FILES_PER_DEPENDENCY);
        self.package_member(&directory, index, &macro_name, number)
    }

    /// A file of the package that `round` installs.
    pub(crate) fn package_file(&self, round: usize, index: usize) -> SmallFile {
        self.package_member(&package_directory(round), index, "PACKAGE_VERSION", round)
    }

    fn package_member(&self, package: &str, index: usize, name: &str, value: usize) -> SmallFile {
        if index > 0 {
            return self.small_file(format!("{package}/lib/part{}/file{index}.js", index / 20));
        }
        let SmallFile { path, text } = self.small_file(format!("{package}/package.h"));
        SmallFile { path, text: format!("/* {text} */\n#define {name} {value}\n") }
    }

    pub(crate) fn large_file(&self, index: usize) -> (String, Seeded) {
        let path = format!("data/set{index}.bin");
        let contents = Seeded::new(self.seed, &path);
        (path, contents)
    }

    pub(crate) fn small_file(&self, path: String) -> SmallFile {
        SmallFile { text: Seeded::new(self.seed, &path).small_text(), path }
    }
}

pub(crate) fn package_directory(round: usize) -> String {
    format!("deps/added{round}")
}

/// Thirty dependencies are direct, and each may have four of its own inside it.
fn dependency_directory(number: usize) -> String {
    match number.checked_sub(30) {
        None => format!("deps/package{number}"),
        Some(nested) => format!("{}/deps/package{number}", dependency_directory(nested / 4)),
    }
}
