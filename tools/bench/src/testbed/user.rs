//! The ordinary user who owns the projects and runs the tools. Root takes other paths through a filesystem, and quicker ones.

use std::path::Path;
use std::process::Command;
use std::{panic, thread};

use anyhow::{Context, Result};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

use crate::process::output;

/// A user id, which is that of its group too. `None` stands for whoever runs the benchmark.
#[derive(Clone, Copy, Default)]
pub(crate) struct User(Option<u32>);

impl User {
    /// Only root can act for another.
    pub(super) fn with_id(id: u32) -> Self {
        Self((id != 0 && geteuid().is_root()).then_some(id))
    }

    pub(crate) fn id(self) -> u32 {
        self.0.unwrap_or(geteuid().as_raw())
    }

    /// Does `work` as this user, and so do the threads and programs that it starts.
    pub(crate) fn act<T: Send>(self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let Some(id) = self.0 else { return work() };
        let (user, group) = (Uid::from_raw(id), Gid::from_raw(id));
        let as_user = || {
            set_thread_groups(&[])?;
            set_thread_res_gid(group, group, group)?;
            set_thread_res_uid(user, user, user)?;
            work()
        };
        thread::scope(|scope| {
            scope.spawn(as_user).join().unwrap_or_else(|it| panic::resume_unwind(it))
        })
    }

    /// Makes all of `tree` this user's.
    pub(crate) fn give(self, tree: &Path) -> Result<()> {
        if !geteuid().is_root() {
            return Ok(());
        }
        output(Command::new("chown").args(["-hR", &format!("{0}:{0}", self.id())]).arg(tree))
            .map(drop)
    }

    /// Fails unless this user may look into `directory`.
    pub(crate) fn require_access(self, directory: &Path) -> Result<()> {
        self.act(|| Ok(directory.read_dir().map(drop)?)).with_context(|| {
            format!(
                "user {} cannot read {directory:?}; choose another place, or pass --user 0",
                self.id()
            )
        })
    }

    /// The words that start a command as this user.
    pub(super) fn prefix(self) -> Vec<String> {
        let words = |id| format!("setpriv --reuid={id} --regid={id} --clear-groups --");
        self.0.map(words).iter().flat_map(|it| it.split(' ')).map(String::from).collect()
    }

    /// The same as an option of `tarn run`.
    pub(super) fn run_option(self) -> Option<String> {
        self.0.map(|id| format!("--user={id}:{id}"))
    }
}
