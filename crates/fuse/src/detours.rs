//! Other ways to a file for a call of our own, when the usual one may be blocked.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tarn_linux::dentry::NodeId;
use tarn_linux::own_calls::{FileLock, OwnCalls, Target};
use tarn_linux::threads::Thread;
use tarn_mirror::Nodes;
use tokio::time::sleep;

use crate::timing::DETOUR_DELAY;

/// Has a thread of ours make a `call` on `target`. A daemon without privilege reaches a file through the root's
/// lock, which a `link`, `rename` or `unlink` that waits for this may hold. But that call keeps the file's own name cached,
/// or has a descriptor of it, and neither needs a lock. So those ways are tried too if the first is slow.
pub(crate) async fn reach<T, Call: Future<Output = Option<T>>>(
    nodes: &Nodes,
    node: NodeId,
    target: Target,
    caller: Option<Thread>,
    call: impl Fn(Target) -> Call,
) -> Option<T> {
    let by_name = async {
        sleep(DETOUR_DELAY).await;
        let path = nodes.last_path_of(node).filter(|_| caller.is_some())?;
        call(Target::FileAt(node, path)).await
    };
    let by_descriptor = async {
        sleep(2 * DETOUR_DELAY).await;
        nodes.last_path_of(node).and(caller.filter(|it| it.is_visible()))?;
        call(Target::HeldFile(node)).await
    };
    tokio::select! {
        outcome = call(target) => outcome,
        Some(outcome) = by_name => Some(outcome),
        Some(outcome) = by_descriptor => Some(outcome),
    }
}

/// Takes the kernel's lock on a file that `caller` is using, at `user`'s cost. The root's lock may be held by a `rename`
/// that waits for another mount's commit, which in turn may be waiting for this one.
pub(crate) async fn lock(
    (own_calls, nodes): (&Arc<OwnCalls>, &Nodes),
    node: NodeId,
    caller: Thread,
    user: Option<u32>,
) -> Option<FileLock> {
    let is_reached = &Arc::new(AtomicBool::new(false));
    let lock = |target| async move {
        match is_reached.load(Ordering::Relaxed) {
            // A second thread would only queue for the same lock.
            true => None,
            false => own_calls.lock(target, caller, user, is_reached).await,
        }
    };
    Box::pin(reach(nodes, node, Target::File(node), Some(caller), lock)).await
}
