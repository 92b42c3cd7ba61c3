//! Turns among the waiters on this mount that want the very same lock.
//!
//! Every change of a file's locks has all its contenders try again. Those that ask alike, and hold nothing on the file, would
//! all get one answer. So only the first few contend, or a long line would take time that grows with its square.

use tarn_format::{Ino, LockFamily};
use tarn_host::Allowances;
use tokio::sync::OwnedSemaphorePermit;

use super::LockRequest;

const CONTENDERS_MAX: usize = 16;

/// All that decides whether such a waiter gets its lock.
type Wish = (Ino, [bool; 3], [u64; 2]);

pub(super) struct Contenders(Allowances<Wish>);

impl Default for Contenders {
    fn default() -> Self {
        Self(Allowances::of(CONTENDERS_MAX))
    }
}

impl Contenders {
    /// Turns are given in order.
    pub(super) async fn turn(
        &self,
        ino: Ino,
        request: LockRequest,
    ) -> Option<OwnedSemaphorePermit> {
        let LockRequest { family, exclusive, excludes_other_mounts, first, last, .. } = request;
        let manner = [family == LockFamily::Whole, exclusive, excludes_other_mounts];
        self.0.get((ino, manner, [first, last])).acquire_owned().await.ok()
    }
}
