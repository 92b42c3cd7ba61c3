//! Which files the daemon [keeps open](Keeper) itself: those that have had pages for a while, and are still being read.
//!
//! To open each at its first page would slow every compiler down (journal/bugs/forced-unmount-leaves-mappings-stale.md).

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_linux::own_calls::{Keeper, OwnCalls, may_open_by_number};
use tarn_mirror::Nodes;
use tokio::time::sleep;

/// A file is opened between one and two of these after its first page.
const ROUND: Duration = Duration::from_secs(1);

pub(crate) struct KeptFiles {
    own_calls: Arc<OwnCalls>,
    nodes: Arc<Nodes>,
    is_possible: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Those that have been given pages in this round, and in the last.
    new: BTreeSet<Ino>,
    due: BTreeSet<Ino>,
    has_rounds: bool,
    kept: BTreeSet<Ino>,
    /// There is none while nothing is kept, since its mount would outlast an unmount.
    keeper: Option<Keeper>,
}

impl KeptFiles {
    pub(super) fn new(own_calls: &Arc<OwnCalls>, nodes: &Arc<Nodes>, are_guarded: bool) -> Self {
        let (own_calls, nodes) = (own_calls.clone(), nodes.clone());
        let is_possible = are_guarded && may_open_by_number();
        Self { own_calls, nodes, is_possible, state: Mutex::default() }
    }

    /// Notes that the kernel may have pages of `ino`.
    pub(crate) fn note_paged(self: &Arc<Self>, ino: Ino) {
        let mut state = self.state.lock();
        if self.is_possible && !state.kept.contains(&ino) && !state.due.contains(&ino) {
            state.new.insert(ino);
            if !std::mem::replace(&mut state.has_rounds, true) {
                tokio::spawn(self.clone().go_round());
            }
        }
    }

    /// Call it after a handle on `ino` has been released.
    pub(super) fn note_release(&self, ino: Ino) {
        let State { new, due, kept, keeper, .. } = &mut *self.state.lock();
        let is_known = [&*new, &*due, &*kept].iter().any(|files| files.contains(&ino));
        if is_known && !self.nodes.is_open_to_read(ino) {
            (_, _) = (new.remove(&ino), due.remove(&ino));
            keeper.iter().filter(|_| kept.remove(&ino)).for_each(|it| it.close(ino.into()));
            keeper.take_if(|_| kept.is_empty());
        }
    }

    /// Returns once the pages of those that are kept have been dropped.
    pub(super) async fn drop_pages(&self) {
        let dropped = self.state.lock().keeper.as_ref().map(Keeper::drop_pages);
        if let Some(dropped) = dropped {
            let _ = dropped.await;
        }
    }

    async fn go_round(self: Arc<Self>) {
        loop {
            sleep(ROUND).await;
            let State { new, due, has_rounds, kept, keeper } = &mut *self.state.lock();
            let mut files = std::mem::replace(due, take(new));
            files.retain(|ino| self.nodes.is_open_to_read(*ino) && kept.insert(*ino));
            if !files.is_empty() {
                let keeper = keeper.get_or_insert_with(|| Keeper::start(&self.own_calls));
                keeper.open(files.into_iter().map(Into::into).collect());
            }
            *has_rounds = !due.is_empty();
            if !*has_rounds {
                return;
            }
        }
    }
}
