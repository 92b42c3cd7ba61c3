//! Files that one mount writes and leaves open, and that another renames over a saved one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::thread;
use std::time::Duration;

use super::steps::{During, close, open, unless_absent, with_parent};
use crate::history::{Outcome, PUBLISHED, WRITTEN, split};

pub(super) fn draft(mount: &Path, path: &str, bytes: &[u8], rest: Duration) -> io::Result<Outcome> {
    let (draft, sign) = (mount.join(path), mount.join(WRITTEN).join(split(path).1));
    let mut file = open(&draft, File::options().write(true).create_new(true))?;
    file.write_all(bytes).during("write")?;
    with_parent(&sign, || symlink("nowhere", &sign).during("symlink"))?;
    thread::sleep(rest);
    close(file)?;
    // The first that is saved gives the others something to replace.
    fs::hard_link(draft, mount.join(PUBLISHED)).ok();
    Ok(Outcome::Done)
}

/// Whoever removes a draft's sign has the draft.
pub(super) fn publish(mount: &Path, from: &str, detours: bool) -> io::Result<Outcome> {
    let sign = mount.join(WRITTEN).join(split(from).1);
    unless_absent(fs::remove_file(sign).during("unlink"), |()| {
        let mut draft = mount.join(from);
        if detours {
            let [alias, moved] = ["alias", "moved"].map(|it| draft.with_extension(it));
            fs::hard_link(&draft, &alias).during("link")?;
            fs::remove_file(&draft).during("unlink")?;
            fs::rename(alias, &moved).during("rename to a free name")?;
            draft = moved;
        }
        fs::rename(draft, mount.join(PUBLISHED)).during("rename").map(|()| Outcome::Done)
    })
}
