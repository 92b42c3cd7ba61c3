//! Finding the uses of a mount of which its daemon hears nothing.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use rustix::fs::{CWD, OFlags};

use super::{MountEntry, rows};

impl MountEntry {
    /// Whether any process in sight, in any mount namespace, has its working directory or its root in this filesystem, or
    /// an `O_PATH` descriptor in another mount of it. The kernel itself looks after those in this one.
    ///
    /// Only the mounts in a process's own table count, since a daemon keeps descriptors in copies that are attached nowhere.
    pub fn has_occupants(&self) -> bool {
        let (own_id, mut tables) = (self.id(), HashMap::new());
        let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
        processes.map(|it| it.path()).any(|process| {
            if ["cwd", "root"].iter().any(|it| self.check_device(CWD, &process.join(it)).is_ok()) {
                return true;
            }
            let viewpoint = ["ns/mnt", "root"].map(|link| fs::read_link(process.join(link)).ok());
            if viewpoint.contains(&None) {
                return false;
            }
            if !tables.contains_key(&viewpoint) {
                let Ok(table) = fs::read(process.join("mountinfo")) else { return false };
                let ours = rows(&table).filter(|it| it.get(2) == Some(&self.device.as_bytes()));
                let ids = ours.map(|it| it[0].to_vec()).filter(|id| Some(id) != own_id.as_ref());
                tables.insert(viewpoint.clone(), Vec::from_iter(ids));
            }
            let ids = &tables[&viewpoint];
            !ids.is_empty() && has_path_descriptor(&process, ids)
        })
    }
}

/// Whether `process` has an `O_PATH` descriptor in a mount with one of these `ids`. That asks no filesystem anything.
fn has_path_descriptor(process: &Path, ids: &[Vec<u8>]) -> bool {
    let descriptors = fs::read_dir(process.join("fdinfo")).into_iter().flatten().flatten();
    descriptors.filter_map(|it| fs::read_to_string(it.path()).ok()).any(|text| {
        let field = |name| Some(text.lines().find_map(|line| line.strip_prefix(name))?.trim());
        let flags = field("flags:").and_then(|flags| u32::from_str_radix(flags, 8).ok());
        flags.is_some_and(|flags| OFlags::from_bits_retain(flags).contains(OFlags::PATH))
            && field("mnt_id:").is_some_and(|id| ids.iter().any(|it| it == id.as_bytes()))
    })
}
