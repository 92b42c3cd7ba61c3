//! Bringing a main node to its new name after a program's lookup of that, where it could not come during the lookup.
//!
//! The program has been shown a stand-in, and checks that next, without any lock. That GETATTR waits for the move. A call that
//! would keep the stand-in, or a file in it, is then turned back with ESTALE, so that the kernel walks its path again.

use std::sync::Arc;

use tarn_fs::{Errno, Result};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::{SystemCall, Thread};
use tokio::sync::OwnedRwLockWriteGuard;
use tokio::time::{sleep, timeout};

use super::Namespace;
use super::moves::Route;
use crate::timing::{LOOKUP_PATIENCE, PATH_PATIENCE, SECOND_TRY_TIME};

/// Those of a path.
type Names = Vec<Vec<u8>>;

impl Namespace {
    /// Call this for a GETATTR of `directory`. Returns whether that is a stand-in whose main node has taken its place.
    pub(super) async fn give_way_to_main_node(
        self: &Arc<Self>,
        caller: Thread,
        call: Option<SystemCall>,
        directory: NodeId,
    ) -> Result<bool> {
        let is_due = self.nodes.is_stand_in(directory)
            && self.nodes.position(directory).is_some_and(|it| !self.may_wait_in(it.parent));
        // A rename may hold the locks that the move needs.
        let Some(call) = call.filter(|it| is_due && it.is_known() && !it.renames()) else {
            return Ok(false);
        };
        let must_restart = call.enters_directory() || call.opens_file();
        let path = match call.opened_path() {
            Some(path) => self.cache.looks().at(caller, move || caller.names_at(path)).await,
            None => None,
        };
        // It keeps the stand-in, which must then keep its name.
        if call.attaches() || must_restart && self.second_tries.has_just_had_turn(caller).await {
            return Ok(false);
        }
        let paths = self.paths.clone();
        let share = match must_restart {
            true => timeout(PATH_PATIENCE, paths.read_owned()).await.ok(),
            false => None,
        };
        self.replace_stand_in(caller, directory).await;
        let has_given_way = self.nodes.dentry_of(directory).is_none();
        if has_given_way && must_restart {
            let _ = timeout(LOOKUP_PATIENCE, self.walk_ahead(caller, path, directory)).await;
            tokio::spawn(async move { (sleep(SECOND_TRY_TIME).await, share).0 });
            return Err(Errno(libc::ESTALE));
        }
        Ok(has_given_way)
    }

    /// Lets the calls that have been turned back come again, and keeps others from being turned back until the result is dropped.
    pub(crate) async fn outlast_restarts(&self) -> Option<OwnedRwLockWriteGuard<()>> {
        timeout(PATH_PATIENCE, self.paths.clone().write_owned()).await.ok()
    }

    /// Brings the main nodes to the rest of a call's `path` after `stand_in`, since it cannot be turned back again.
    async fn walk_ahead(
        self: &Arc<Self>,
        caller: Thread,
        path: Option<Names>,
        stand_in: NodeId,
    ) -> Option<()> {
        let (mut names, main) = (path?, self.nodes.main_node(self.nodes.ino(stand_in))?);
        names.retain(|name| name != b".");
        let name = self.nodes.dentry_of(main)?.name;
        // The path may have that name more than once, and a walk from the wrong one ends early.
        for place in (0..names.len()).filter(|place| names[*place] == name) {
            let _ = self.walk(caller, main, names[place + 1..].to_vec(), &mut Vec::new()).await;
        }
        Some(())
    }

    /// Tries to have the main node of its directory take the place of `stand_in`.
    pub(super) async fn replace_stand_in(self: &Arc<Self>, caller: Thread, stand_in: NodeId) {
        let main = self.nodes.main_node(self.nodes.ino(stand_in));
        if let Some(main) = main.filter(|it| *it != stand_in && !self.nodes.is_in_layer(*it))
            && let Some(Dentry { directory: parent, name }) = self.nodes.dentry_of(stand_in)
        {
            let route =
                Route { parent, arrival: Some(name.clone()), goal: Some(name), since: None };
            let _ = timeout(LOOKUP_PATIENCE, self.bring(caller, main, route)).await;
        }
    }
}
