//! An id-mapped mount, through which no id is the one that is stored.

use std::fs::{self, File};
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::chown;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::fs::CWD;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, UnmountFlags, move_mount, open_tree, unmount};

/// What is added to an id when it is stored. With so little, each user's files are stored as another caller's.
const SHIFT: u32 = 1000;

pub(super) struct Shifted(pub(super) PathBuf);

impl Shifted {
    /// Shows a new directory in `parent` at `target`.
    pub(super) fn new(parent: &Path, target: PathBuf) -> Self {
        let source = parent.join("shifted");
        fs::create_dir(&source).and(fs::create_dir(&target)).unwrap();
        chown(&source, Some(SHIFT), Some(SHIFT)).unwrap();
        let users = user_namespace();
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        let tree = open_tree(CWD, &source, flags).unwrap();
        let (attr_set, userns_fd) = (libc::MOUNT_ATTR_IDMAP, users.as_raw_fd() as u64);
        let change = libc::mount_attr { attr_set, attr_clr: 0, propagation: 0, userns_fd };
        let (call, size) = (libc::SYS_mount_setattr, size_of_val(&change));
        // SAFETY: it only reads the path and the change.
        let result = unsafe {
            libc::syscall(call, tree.as_raw_fd(), c"".as_ptr(), libc::AT_EMPTY_PATH, &change, size)
        };
        assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
        move_mount(tree, "", CWD, &target, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH).unwrap();
        Self(target)
    }
}

impl Drop for Shifted {
    fn drop(&mut self) {
        let _ = unmount(&self.0, UnmountFlags::DETACH);
    }
}

fn user_namespace() -> File {
    let mut holder = Command::new("unshare");
    holder
        .args(["--user", "sh", "-c", "echo; read _"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped());
    let mut holder = holder.spawn().unwrap();
    holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let path = |name| format!("/proc/{}/{name}", holder.id());
    for map in ["uid_map", "gid_map"] {
        fs::write(path(map), format!("{SHIFT} 0 1000000")).unwrap();
    }
    let users = File::open(path("ns/user"));
    holder.wait().and(users).unwrap()
}
