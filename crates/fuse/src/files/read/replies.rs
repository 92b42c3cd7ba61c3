//! Bounding the memory of the reads that have their bytes, and whose replies the kernel has yet to take.
//!
//! Each may have to wait for a look at its caller, and then for a thread to send it. A program can stall the first, so there
//! is no room in common, and users wait only for themselves.

use bytes::Bytes;
use tarn_fs::CallContext;
use tarn_host::Allowances;
use tokio::sync::OwnedSemaphorePermit;

const USER_BYTES_MAX: usize = 128 << 20;
/// A request costs nearly this much in any case.
const SMALL_BYTES: u32 = 16 << 10;

pub(super) struct ReplyRoom(Allowances<Option<u32>>);

struct Counted {
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl Default for ReplyRoom {
    fn default() -> Self {
        Self(Allowances::of(USER_BYTES_MAX))
    }
}

impl ReplyRoom {
    /// Waits until the running call may read `length` bytes. They count until what the result makes of them is dropped.
    pub(super) async fn take(&self, length: u32) -> impl FnOnce(Bytes) -> Bytes + use<> {
        let mut room = None;
        if length > SMALL_BYTES {
            let user = CallContext::current().user.map(|it| it.id);
            room = self.0.get(user).acquire_many_owned(length).await.ok();
        }
        |bytes| match room {
            Some(_room) => Bytes::from_owner(Counted { bytes, _room }),
            None => bytes,
        }
    }
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
