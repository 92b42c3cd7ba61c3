//! The marks by which a process hears of calls through fanotify.

use std::cell::LazyCell;

use super::Thread;
use crate::mount_table::device_and_kind;

impl Thread {
    /// Its process's marks on the filesystem with this `major:minor` and the kernel's `number` for that, each with its events.
    /// A mark has no inode if it is on a whole mount or filesystem. A mount counts if it or the caller can see that. This can block.
    pub fn fanotify_marks(self, (device, number): (&str, u32)) -> Vec<(Option<u64>, u32)> {
        let table = LazyCell::new(|| {
            let tables = [self.or_survivor(), Self::current()].map(|it| it.mount_table(u64::MAX));
            tables.map(Option::unwrap_or_default).concat()
        });
        let parse = |line: String| {
            let field = |name| {
                let digits = line.split(' ').find_map(|it| it.strip_prefix(name))?;
                u64::from_str_radix(digits.trim_end(), 16).ok()
            };
            let is_ours = match field("mnt_id:") {
                Some(id) => {
                    device_and_kind(&table, &id.to_string()).is_some_and(|it| it.0 == device)
                }
                None => field("sdev:")? == u64::from(number),
            };
            is_ours.then_some((field("ino:"), field("mask:")? as u32))
        };
        let thread = self.or_survivor();
        let groups = thread.descriptors_of("anon_inode:[fanotify]");
        let lines = groups.filter_map(|number| thread.lines(&format!("fdinfo/{number}"))).flatten();
        lines.filter(|line| line.starts_with("fanotify ")).filter_map(parse).collect()
    }
}
