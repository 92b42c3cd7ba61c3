//! The kernel's answers to notifications that ask for cached pages. They come among the requests.

use std::collections::BTreeMap;
use std::process;
use std::sync::atomic::{AtomicU32, Ordering};

use fuse_abi::linux::{fuse_notify_retrieve_in, fuse_opcode};
use parking_lot::Mutex;
use tokio::sync::oneshot::{self, Receiver, Sender};

use crate::request::RawRequest;

static AWAITED: Mutex<BTreeMap<u64, Sender<Vec<u8>>>> = Mutex::new(BTreeMap::new());
static COUNT: AtomicU32 = AtomicU32::new(0);

/// An answer that is being waited for.
pub(crate) struct Retrieval {
    /// No other mount or predecessor has used it.
    pub(crate) id: u64,
    pub(crate) answer: Receiver<Vec<u8>>,
}

impl Retrieval {
    pub(crate) fn new() -> Self {
        let id = u64::from(process::id()) << 32 | u64::from(COUNT.fetch_add(2, Ordering::Relaxed));
        let (sender, answer) = oneshot::channel();
        AWAITED.lock().insert(id, sender);
        Self { id, answer }
    }
}

impl Drop for Retrieval {
    fn drop(&mut self) {
        AWAITED.lock().remove(&self.id);
    }
}

/// Passes `request` on if it is such an answer, and says whether it was.
pub(crate) fn deliver(request: &RawRequest<'_>) -> bool {
    let is_answer = request.opcode() == Some(fuse_opcode::FUSE_NOTIFY_REPLY);
    if is_answer
        && let Some(bytes) = request.arguments().get(size_of::<fuse_notify_retrieve_in>()..)
        && let Some(sender) = AWAITED.lock().remove(&request.id())
    {
        let _ = sender.send(bytes.to_vec());
    }
    is_answer
}
