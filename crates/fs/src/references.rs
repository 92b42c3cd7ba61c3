//! Inodes that programs hold without a handle.
//!
//! The kernel opens nothing for a FIFO, a bind mount, a working directory or an `O_PATH` descriptor. Such
//! an inode must outlive its names like any that is open, and its bytes must count for as long.

use std::any::Any;
use std::sync::Arc;

use futures::future::BoxFuture;
use tarn_format::Ino;

/// Whoever knows which inodes are held in that way.
pub trait References: Send + Sync {
    /// Those of `inodes` that programs hold, or may hold. It answers within half a second.
    fn among(&self, inodes: Vec<Ino>) -> BoxFuture<'static, Vec<Ino>>;

    /// Every regular file that programs may hold, in order. Most are merely cached.
    fn files(&self) -> Vec<Ino>;

    /// Notes that `ino` has lost a name. `charge` is to be kept for as long as the inode is held.
    fn note_unlinked(&self, ino: Ino, charge: Option<Arc<dyn Any + Send + Sync>>);
}
