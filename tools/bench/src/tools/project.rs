//! The projects that the tools work on: fetched from packages at pinned versions, and kept.

use std::env;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::parallel;
use crate::process::output;
use crate::seeded::Seeded;
use crate::testbed::User;

pub(super) const MANY_FILES: usize = 60_000;
pub(super) const LARGE_FILE: &str = "large";
pub(super) const LARGE_FILE_BYTES: usize = 50_000_000;
pub(super) const DEEP_FILE: &str = "one/two/three/four/five/six";

#[derive(Clone, Copy, Debug)]
pub(crate) enum Project {
    Empty,
    /// Django's source distribution, as a git repository with a few uncommitted changes.
    Django,
    /// A repository whose branches `main` and `old` are two releases of Django.
    Branches,
    /// A package.json and its lock file.
    NpmBare,
    /// The same with its dependencies installed, and the source of Express to lint.
    Npm,
    /// The same package.json, with pnpm's lock file.
    Pnpm,
    /// The package.json of an application with React, MUI, Next, Vite and Vitest, and its lock file.
    WebBare,
    /// The same installed, with four components, their tests, and the source of RxJS to lint.
    Web,
    /// Django, with a branch of 20 commits that is one behind `main`.
    Topic,
    /// Generated: 2,000 object files, and one that calls them all.
    Objects,
    /// An empty virtual environment.
    PythonBare,
    /// The same with numpy, pandas and pytest.
    Python,
    /// An empty virtual environment of uv's.
    Uv,
    /// The source of libsodium, not yet configured.
    Autoconf,
    /// The source of ripgrep, built.
    Cargo,
    /// Generated: [`LARGE_FILE`] and [`DEEP_FILE`].
    TwoFiles,
    /// Generated: [`MANY_FILES`] small ones.
    ManyFiles,
}

/// A directory of prepared projects and their downloads, which several benchmarks may share.
pub(crate) struct Projects(PathBuf);

impl Projects {
    pub(crate) fn open(directory: &Path) -> Result<Self> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
        Ok(Self(directory.canonicalize()?))
    }

    /// The project's tree, which is prepared on first use.
    pub(crate) fn tree(&self, project: Project) -> Result<PathBuf> {
        let tree = self.0.join(format!("{project:?}").to_lowercase());
        let lock = File::create(tree.with_extension("lock"))?;
        lock.lock()?;
        let ready = tree.with_extension("ready");
        if !ready.exists() {
            _ = fs::remove_dir_all(&tree);
            fs::create_dir(&tree)?;
            self.prepare(project, &tree).with_context(|| format!("cannot prepare {tree:?}"))?;
            File::create(ready)?;
        }
        Ok(tree)
    }

    /// The same, once it and the downloads are `user`'s.
    pub(crate) fn tree_for(&self, project: Project, user: User) -> Result<PathBuf> {
        let tree = self.tree(project)?;
        user.require_access(&self.0)?;
        if tree.metadata()?.uid() != user.id() {
            user.give(&tree)?;
        }
        // The package managers write to their caches, and any preparation may have added to those.
        fs::create_dir_all(self.0.join("downloads"))?;
        user.give(&self.0.join("downloads")).map(|()| tree)
    }

    /// Runs `script` in `directory`, with the downloads at hand and without the user's settings.
    pub(crate) fn shell(&self, script: &str, directory: &Path, wrapper: &[String]) -> Command {
        let mut words = wrapper.iter().map(String::as_str).chain(["sh", "-ec", script]);
        let mut command = Command::new(words.next().expect("there is a shell"));
        command.args(words).current_dir(directory).env("PROJECTS", &self.0);
        command.env("GIT_CONFIG_GLOBAL", "/dev/null").env("GIT_CONFIG_NOSYSTEM", "1");
        command.env("CARGO_HOME", self.0.join("downloads/cargo"));
        // The caller's home has the settings for downloads, and perhaps its Rust toolchain. Another user cannot read it.
        command.envs(env::home_dir().map(|home| {
            ("RUSTUP_HOME", env::var_os("RUSTUP_HOME").map_or(home.join(".rustup"), PathBuf::from))
        }));
        command.env("HOME", self.0.join("downloads"));
        command.env("npm_config_cache", self.0.join("downloads/npm"));
        command.env("npm_config_store_dir", self.0.join("downloads/pnpm/store"));
        command.env("npm_config_update_notifier", "false");
        command.env("UV_CACHE_DIR", self.0.join("downloads/uv/cache"));
        let mut path = env::var_os("PATH").unwrap_or_default();
        for programs in ["downloads/pnpm/node_modules/.bin", "downloads/uv/bin"] {
            path = [self.0.join(programs).as_os_str(), &path].join(":".as_ref());
        }
        command.env("PATH", path);
        for inherited in ["CARGO_TARGET_DIR", "RUSTFLAGS", "PYTHONDONTWRITEBYTECODE"] {
            command.env_remove(inherited);
        }
        command
    }

    fn prepare(&self, project: Project, tree: &Path) -> Result<()> {
        let (needs, script) = match project {
            Project::Empty => return Ok(()),
            Project::TwoFiles => return generate_two_files(tree),
            Project::ManyFiles => return generate_many_files(tree),
            Project::Django => (None, include_str!("projects/django.sh")),
            Project::Branches => (Some(Project::Django), include_str!("projects/branches.sh")),
            Project::NpmBare => (None, include_str!("projects/npm-bare.sh")),
            Project::Npm => (Some(Project::NpmBare), include_str!("projects/npm.sh")),
            Project::Pnpm => (Some(Project::NpmBare), include_str!("projects/pnpm.sh")),
            Project::WebBare => (None, include_str!("projects/web-bare.sh")),
            Project::Web => (Some(Project::WebBare), include_str!("projects/web.sh")),
            Project::Topic => (Some(Project::Django), include_str!("projects/topic.sh")),
            Project::Objects => (None, include_str!("projects/objects.sh")),
            Project::PythonBare => (None, include_str!("projects/python-bare.sh")),
            Project::Python => (Some(Project::PythonBare), include_str!("projects/python.sh")),
            Project::Uv => (Some(Project::PythonBare), include_str!("projects/uv.sh")),
            Project::Autoconf => (None, include_str!("projects/autoconf.sh")),
            Project::Cargo => (None, include_str!("projects/cargo.sh")),
        };
        needs.map(|other| self.tree(other)).transpose()?;
        output(self.shell(script, tree, &[]).envs(env::var_os("HOME").map(|it| ("HOME", it))))
            .map(drop)
    }
}

/// The path of one of the [`MANY_FILES`]. They are five names deep, twelve to a directory.
pub(super) fn small_file(index: usize) -> String {
    let directory = index / 12;
    let (package, module, part) = (directory / 50, directory / 5 % 10, directory % 5);
    format!("package-{package}/lib/module-{module}/part-{part}/file-{index}.js")
}

fn generate_many_files(tree: &Path) -> Result<()> {
    let write = |&index: &usize| {
        let name = small_file(index);
        let path = tree.join(&name);
        fs::create_dir_all(path.parent().expect("a file has a parent"))?;
        Ok(fs::write(path, Seeded::new(0, &name).small_text())?)
    };
    parallel::map(&Vec::from_iter(0..MANY_FILES), 4, write).map(drop)
}

fn generate_two_files(tree: &Path) -> Result<()> {
    let deep = tree.join(DEEP_FILE);
    fs::create_dir_all(deep.parent().expect("a file has a parent"))?;
    fs::write(deep, Seeded::new(0, DEEP_FILE).small_text())?;
    Ok(fs::write(tree.join(LARGE_FILE), Seeded::new(0, LARGE_FILE).noise(0, LARGE_FILE_BYTES))?)
}
