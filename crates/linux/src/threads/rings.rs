//! What `/proc` shows of a process's io_uring instances.

use std::fs;
use std::thread::sleep;

use super::{LOOK_INTERVAL, QUICK_LOOKS, Thread, field};

impl Thread {
    /// Whether its process is seen to have rings, and none has a table for direct descriptors. This can block.
    pub fn has_only_plain_rings(self) -> bool {
        let entries = self.path_of("fd").and_then(|path| fs::read_dir(path).ok());
        let rings = entries.into_iter().flatten().flatten().filter_map(|entry| {
            fs::read_link(entry.path())
                .ok()
                .filter(|it| it.as_os_str() == "anon_inode:[io_uring]")?;
            entry.file_name().into_string().ok()
        });
        let mut rings = rings.peekable();
        rings.peek().is_some() && rings.all(|ring| self.direct_slots(&ring) == Some(0))
    }

    fn direct_slots(self, ring: &str) -> Option<u32> {
        // Some kernels show nothing of a ring while it is locked.
        (0..QUICK_LOOKS).find_map(|looks| {
            if looks > 0 {
                sleep(LOOK_INTERVAL);
            }
            field(&self.read(&format!("fdinfo/{ring}"))?, "UserFiles:")?.parse().ok()
        })
    }
}
