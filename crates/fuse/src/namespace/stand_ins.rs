//! Bringing a main node to its new name after a program's lookup of that, where it could not come during the lookup.
//!
//! The program has been shown a stand-in, and checks that next, without any lock. That GETATTR waits for the move. A call that
//! would keep the stand-in, or a file in it, is then turned back with ESTALE, so that the kernel walks its path again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tarn_fs::{Errno, Result};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::{SystemCall, Thread};
use tokio::time::timeout;

use super::Namespace;
use super::moves::Route;
use crate::timing::{LOOKUP_PATIENCE, RESTART_TIME};

/// The calls that have lately been turned back. The kernel starts one again only once.
#[derive(Default)]
pub(super) struct TurnedBack(Mutex<HashMap<Thread, (SystemCall, Instant)>>);

impl TurnedBack {
    pub(super) fn note(&self, thread: Thread, call: SystemCall) {
        let mut calls = self.0.lock();
        calls.retain(|_, (_, at)| at.elapsed() < RESTART_TIME);
        calls.insert(thread, (call, Instant::now()));
    }

    pub(super) fn take(&self, thread: Thread, call: SystemCall) -> bool {
        self.has(thread, call) && self.0.lock().remove(&thread).is_some()
    }

    pub(super) fn has(&self, thread: Thread, call: SystemCall) -> bool {
        self.0
            .lock()
            .get(&thread)
            .is_some_and(|(it, at)| *it == call && at.elapsed() < RESTART_TIME)
    }
}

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
        // It keeps the stand-in, which must then keep its name.
        if call.attaches() || (must_restart && self.turned_back.has(caller, call)) {
            return Ok(false);
        }
        self.replace_stand_in(caller, directory).await;
        let has_given_way = self.nodes.dentry_of(directory).is_none();
        if has_given_way && must_restart {
            let _ = timeout(LOOKUP_PATIENCE, self.walk_ahead(caller, call, directory)).await;
            self.turned_back.note(caller, call);
            return Err(Errno(libc::ESTALE));
        }
        Ok(has_given_way)
    }

    /// Brings the main nodes to the rest of `call`'s path after `stand_in`, since it cannot be turned back again.
    async fn walk_ahead(
        self: &Arc<Self>,
        caller: Thread,
        call: SystemCall,
        stand_in: NodeId,
    ) -> Option<()> {
        let (path, main) = (call.opened_path()?, self.nodes.main_node(self.nodes.ino(stand_in))?);
        let mut names = self.cache.looks().at(caller, move || caller.names_at(path)).await?;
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
