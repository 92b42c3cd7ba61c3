//! Keeps a crash from bringing back a lock file.

use tarn_format::Ino;
use tarn_linux::dentry::Dentry;
use tarn_linux::threads::Thread;

use crate::kernel_cache::KernelCache;

/// How git, and many programs like it, name a file or directory whose existence is a lock.
pub(super) const LOCK_FILE_SUFFIX: &[u8] = b".lock";

/// The file at `dentry`, if it is named as a lock file and `thread` has written and closed it.
/// That close has stored its name. If a crash lost its removal, it would be back for good.
pub(crate) async fn own_lock_file(
    cache: &KernelCache,
    thread: Thread,
    dentry: &Dentry,
) -> Option<Ino> {
    if !dentry.name.ends_with(LOCK_FILE_SUFFIX) {
        return None;
    }
    let found = cache.filesystem.names.lookup(cache.nodes.ino(dentry.directory), &dentry.name);
    Some(Box::pin(found).await.ok()?.ino).filter(|ino| cache.nodes.take_closed_by(*ino, thread))
}
