//! gVisor opens files for the programs in its sandbox, and keeps its descriptors long after they have closed theirs.
//! So no close follows their changes. See `journal/bugs/close-in-gvisor-saves-nothing.md`.

use tarn_linux::threads::{Looks, Thread, field};

/// The first argument of each of its processes that may open a file. Their names and programs vary by release.
const PROCESSES: [&str; 2] = ["runsc-gofer\0", "runsc-sandbox\0"];

/// Whether `opener` may be one of gVisor's threads. A wrong yes only has changes saved early.
pub(crate) async fn may_be_sandbox(looks: &Looks, opener: Thread) -> bool {
    // Most programs fail this test, and so are spared a look at their memory.
    let is_alike = |status: String| {
        field(&status, "Seccomp:") == Some("2") && field(&status, "Threads:") != Some("1")
    };
    let look = move || {
        let arguments = opener.first_arguments()?;
        Some(PROCESSES.iter().any(|name| arguments.starts_with(name.as_bytes())))
    };
    opener.read("status").is_some_and(is_alike) && looks.at(opener, look).await != Some(false)
}
