//! What `/proc` shows of a process's io_uring instances.

use std::thread::sleep;

use super::{LOOK_INTERVAL, QUICK_LOOKS, Thread, field};

impl Thread {
    /// Whether its process is seen to have rings, and none has a table for direct descriptors. This can block.
    pub fn has_only_plain_rings(self) -> bool {
        let mut rings = self.descriptors_of("anon_inode:[io_uring]").peekable();
        rings.peek().is_some() && rings.all(|ring| self.direct_slots(ring) == Some(0))
    }

    fn direct_slots(self, ring: u32) -> Option<u32> {
        // Some kernels show nothing of a ring while it is locked.
        (0..QUICK_LOOKS).find_map(|looks| {
            if looks > 0 {
                sleep(LOOK_INTERVAL);
            }
            field(&self.read(&format!("fdinfo/{ring}"))?, "UserFiles:")?.parse().ok()
        })
    }
}
