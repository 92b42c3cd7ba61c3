//! Connects the replay for inotify to the parts that answer requests.

use std::collections::HashSet;
use std::sync::Arc;
use std::task::Poll;

use async_trait::async_trait;
use tarn_format::Ino;
use tarn_fs::Result;
use tarn_inotify::{Hook, Replay, Shown};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;
use tarn_mirror::timing::LOOK_INTERVAL;
use tokio::runtime::Handle;

use crate::driver::Mirror;
use crate::kernel_cache::KernelCache;
use crate::membership::Membership;
use crate::namespace::{Entry, Namespace};
use crate::open_files::OpenFiles;

struct Lookups {
    mirror: Arc<Mirror>,
    namespace: Arc<Namespace>,
    files: Arc<OpenFiles>,
    membership: Arc<Membership>,
    runtime: Handle,
}

pub(super) fn new(cache: &KernelCache, namespace: &Arc<Namespace>) -> Replay {
    let KernelCache { filesystem, nodes, notifier, own_calls, files, .. } = cache;
    let hook = Box::new(Lookups {
        mirror: cache.mirror.clone(),
        namespace: namespace.clone(),
        files: files.clone(),
        membership: cache.membership.clone(),
        runtime: Handle::current(),
    });
    Replay::new(filesystem.clone(), nodes.clone(), notifier.clone(), own_calls.clone(), hook)
}

#[async_trait]
impl Hook for Lookups {
    async fn look_up_name(&self, thread: Thread, dentry: &Dentry) -> Result<Shown> {
        self.namespace.look_up_name(thread, true, dentry).await.map(shown)
    }

    async fn look_up_node(&self, thread: Thread, node: NodeId) -> Result<Shown> {
        self.namespace.look_up_node(thread, node).await.map(shown)
    }

    async fn look_up_directory(&self, thread: Thread, node: NodeId, at: &Dentry) -> Result<Shown> {
        self.namespace.look_up_directory(thread, node, at).await.map(shown)
    }

    fn while_uncached(&self, dentries: &[Dentry], call: Box<dyn FnOnce() + '_>) {
        let mut are_uncached = self.mirror.bar_names(dentries);
        loop {
            match are_uncached() {
                Poll::Pending => std::thread::sleep(LOOK_INTERVAL),
                Poll::Ready(true) => break call(),
                Poll::Ready(false) => break,
            }
        }
        self.mirror.unbar_names();
    }

    fn make_way_to(&self, directory: NodeId) -> bool {
        let (namespace, caller) = (self.namespace.clone(), Thread::current());
        // The replaying thread has given up its descriptors of the connection.
        let task =
            self.runtime.spawn(async move { namespace.make_way_to(caller, directory).await });
        self.runtime.block_on(task).unwrap_or(false)
    }

    fn while_aside(&self, directory: NodeId, call: Box<dyn FnOnce(Dentry) + '_>) {
        let (namespace, caller) = (self.namespace.clone(), Thread::current());
        let task = self.runtime.spawn(async move {
            (namespace.outlast_restarts().await, namespace.step_aside(caller, directory).await)
        });
        let Ok((_paths, Some(aside))) = self.runtime.block_on(task) else { return };
        call(aside.dentry.clone());
        let task = self.runtime.spawn(self.namespace.clone().come_back(caller, aside));
        let _ = self.runtime.block_on(task);
    }

    fn while_unmoved(&self, directory: Ino, goal: &Dentry, call: Box<dyn FnOnce() + '_>) {
        let (namespace, caller, goal) = (self.namespace.clone(), Thread::current(), goal.clone());
        let put_off = async move { namespace.put_off_moves(caller, directory, goal).await };
        let _stay = self.runtime.block_on(self.runtime.spawn(put_off));
        call();
    }

    fn note_watched(&self, inodes: HashSet<Ino>) {
        self.namespace.note_watched(inodes);
    }

    fn is_in_run(&self, process: Thread) -> bool {
        self.membership.is_in_run(process)
    }

    async fn await_release(&self) {
        self.files.await_release().await;
    }
}

fn shown(Entry { node, stat, unsent }: Entry) -> Shown {
    (node, stat, unsent)
}
