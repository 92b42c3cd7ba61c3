//! gVisor opens files for the programs in its sandbox, and keeps its descriptors long after they have closed theirs.
//! So no close follows their changes. See `journal/bugs/close-in-gvisor-saves-nothing.md`.

use tarn_linux::threads::{Looks, Memory, Thread, field};

/// The first argument of each of its processes that may open a file. Their names and programs vary by release.
const PROCESSES: [&str; 2] = ["runsc-gofer\0", "runsc-sandbox\0"];

/// Tells gVisor's threads from others.
#[derive(Default)]
pub(crate) struct Gvisor {
    /// Threads of other programs. None is its process's first, so none can come to run another.
    strangers: Memory<()>,
}

impl Gvisor {
    /// Whether `opener` may be one of its threads. A wrong yes only has changes saved early.
    pub(crate) async fn may_be(&self, looks: &Looks, opener: Thread) -> bool {
        // Most programs outside a run fail this test, and so are spared a look at their memory.
        let is_filtered = |status: String| field(&status, "Seccomp:") == Some("2");
        let is_alike = || !opener.is_alone() && opener.read("status").is_some_and(is_filtered);
        if self.strangers.recall(opener).is_some() || !is_alike() {
            return false;
        }
        let look = move || {
            let arguments = opener.first_arguments()?;
            Some(PROCESSES.iter().any(|name| arguments.starts_with(name.as_bytes())))
        };
        let is_stranger = looks.at(opener, look).await == Some(false);
        if is_stranger && !opener.belongs_to(opener) {
            self.strangers.note(opener, ());
        }
        !is_stranger
    }
}
