//! What a caller is doing, as the number and the arguments of its system call show.

#![expect(non_upper_case_globals, reason = "these are the kernel's names")]

use libc::*;

/// How a 32-bit program locks, on x86 or Arm. No 64-bit call that has one of these numbers takes a lock.
const NARROW_FCNTL: c_long = 55;
const NARROW_FCNTL64: c_long = 221;
const NARROW_SETLK64: c_int = 13;
const NARROW_SETLKW64: c_int = 14;

/// A system call that a thread is in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SystemCall {
    /// Which call it is.
    pub number: c_long,
    /// The registers, whether or not the call uses them all.
    pub arguments: [u64; 6],
    /// The thread has made this call. One of the kernel's workers shows the call that it was started in.
    pub is_made: bool,
    /// Its stack is within 4 GiB, so it may be a 32-bit program's call, whose numbers differ.
    pub may_be_narrow: bool,
}

impl SystemCall {
    /// Whether it makes, moves or removes a name, and is one that the kernel restarts after ESTALE.
    pub fn changes_names(&self) -> bool {
        let creates = |flags: usize| self.arguments[flags] & O_CREAT as u64 != 0;
        match self.number {
            SYS_openat => creates(2),
            SYS_openat2 | SYS_mkdirat | SYS_mknodat | SYS_symlinkat | SYS_linkat | SYS_unlinkat
            | SYS_renameat2 => true,
            #[cfg(target_arch = "x86_64")]
            SYS_open => creates(1),
            #[cfg(target_arch = "x86_64")]
            SYS_creat | SYS_mkdir | SYS_mknod | SYS_symlink | SYS_link | SYS_unlink | SYS_rmdir
            | SYS_rename | SYS_renameat => true,
            _ => false,
        }
    }

    /// The addresses of the paths whose last names it is sure to change, each with whether it takes that name away.
    pub fn changed_paths(&self) -> Vec<(u64, bool)> {
        let is_exclusive = |flags: usize| self.arguments[flags] & O_EXCL as u64 != 0;
        let paths: &[_] = match self.number {
            _ if !self.is_known() => &[],
            SYS_renameat2 => &[(1, true), (3, false)],
            SYS_unlinkat => &[(1, true)],
            SYS_mkdirat | SYS_mknodat => &[(1, false)],
            SYS_openat if is_exclusive(2) => &[(1, false)],
            SYS_symlinkat => &[(2, false)],
            SYS_linkat => &[(3, false)],
            #[cfg(target_arch = "x86_64")]
            SYS_renameat => &[(1, true), (3, false)],
            #[cfg(target_arch = "x86_64")]
            SYS_rename => &[(0, true), (1, false)],
            #[cfg(target_arch = "x86_64")]
            SYS_unlink | SYS_rmdir => &[(0, true)],
            #[cfg(target_arch = "x86_64")]
            SYS_mkdir => &[(0, false)],
            #[cfg(target_arch = "x86_64")]
            SYS_symlink | SYS_link => &[(1, false)],
            _ => &[],
        };
        paths.iter().map(|(argument, is_taken)| (self.arguments[*argument], *is_taken)).collect()
    }

    pub(super) fn may_show_attributes(&self) -> bool {
        match self.number {
            SYS_statx | SYS_newfstatat | SYS_fstat => true,
            #[cfg(target_arch = "x86_64")]
            SYS_stat | SYS_lstat => true,
            _ => !self.is_known(),
        }
    }

    /// Whether it is known to be an `fstat`, in any of its forms.
    pub fn is_fstat(&self) -> bool {
        let has_no_path = |flags: usize| self.arguments[flags] as c_int & AT_EMPTY_PATH != 0;
        self.is_known()
            && match self.number {
                SYS_fstat => true,
                SYS_newfstatat => has_no_path(3),
                SYS_statx => has_no_path(2),
                _ => false,
            }
    }

    /// Whether it is a `statx` of a descriptor that asks for nothing but the size.
    pub fn asks_only_for_size(&self) -> bool {
        self.number == SYS_statx && self.is_fstat() && self.arguments[3] as u32 == STATX_SIZE
    }

    /// Whether it is a `rename` or its like.
    pub fn renames(&self) -> bool {
        match self.number {
            SYS_renameat2 => true,
            #[cfg(target_arch = "x86_64")]
            SYS_rename | SYS_renameat => true,
            _ => false,
        }
    }

    /// Whether it checks an inode's permissions while it has that inode's lock.
    pub fn checks_under_lock(&self) -> bool {
        let xattr_calls = [
            SYS_setxattr,
            SYS_lsetxattr,
            SYS_fsetxattr,
            SYS_removexattr,
            SYS_lremovexattr,
            SYS_fremovexattr,
        ];
        xattr_calls.contains(&self.number) || self.number == SYS_utimensat
    }

    /// Whether it only asks about a path, and leaves its caller with no hold on where that leads.
    pub fn only_looks(&self) -> bool {
        match self.number {
            SYS_readlinkat | SYS_newfstatat | SYS_statx | SYS_statfs | SYS_faccessat
            | SYS_faccessat2 | SYS_getxattr | SYS_lgetxattr | SYS_listxattr | SYS_llistxattr => {
                self.is_made
            }
            #[cfg(target_arch = "x86_64")]
            SYS_readlink | SYS_stat | SYS_lstat | SYS_access => self.is_made,
            _ => false,
        }
    }

    /// Whether it opens a file, and is numbered as the daemon's own calls are.
    pub fn opens_file(&self) -> bool {
        match self.number {
            SYS_openat | SYS_openat2 | SYS_open_by_handle_at => self.is_made,
            #[cfg(target_arch = "x86_64")]
            SYS_open | SYS_creat => self.is_made,
            _ => false,
        }
    }

    /// The address of the path that it opens or enters.
    pub fn opened_path(&self) -> Option<u64> {
        match self.number {
            SYS_openat | SYS_openat2 => Some(self.arguments[1]),
            #[cfg(target_arch = "x86_64")]
            SYS_open | SYS_creat => Some(self.arguments[0]),
            SYS_chdir => Some(self.arguments[0]),
            _ => None,
        }
    }

    /// Whether its number says what the thread is doing, so that it is none of the calls with other numbers.
    pub fn is_known(&self) -> bool {
        !self.may_be_narrow && !self.is_queued_io()
    }

    /// Whether it hands pages on, a file's or its buffer's, and so reports a failure to read them as its own.
    pub fn sends_pages(&self) -> bool {
        let splices = [SYS_sendfile, SYS_splice, SYS_copy_file_range];
        let writes = [SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2];
        [&splices[..], &writes, &[SYS_sendto, SYS_sendmsg]].concat().contains(&self.number)
    }

    /// Whether the thread is doing what a program has queued, with io_uring or Linux's AIO.
    pub fn is_queued_io(&self) -> bool {
        !self.is_made || [SYS_io_uring_enter, SYS_io_submit].contains(&self.number)
    }

    /// Whether it is a rename with no flags.
    pub fn replaces(&self) -> bool {
        self.renames() && (self.number != SYS_renameat2 || self.arguments[4] as u32 == 0)
    }

    /// The addresses of its two paths, if it is a rename with `RENAME_NOREPLACE`.
    pub fn paths_of_exclusive_rename(&self) -> Option<[u64; 2]> {
        let [_, source, _, target, flags, _] = self.arguments;
        let is_exclusive = self.number == SYS_renameat2 && flags as u32 == RENAME_NOREPLACE;
        (self.is_known() && is_exclusive).then_some([source, target])
    }

    /// Whether it is a `bind`, which makes a name and is not restarted after ESTALE.
    pub fn binds(&self) -> bool {
        self.number == SYS_bind
    }

    /// Whether it is known to be no rename: its number is known, or is no 32-bit program's rename either.
    pub fn is_surely_no_rename(&self) -> bool {
        match self.number {
            SYS_bind | SYS_linkat | SYS_mkdirat | SYS_mknodat | SYS_newfstatat | SYS_openat
            | SYS_statx | SYS_symlinkat => true,
            #[cfg(target_arch = "x86_64")]
            SYS_link | SYS_mkdir | SYS_mknod | SYS_symlink => true,
            _ => self.is_known() && !self.renames(),
        }
    }

    /// Whether it is a `chown` or its like.
    pub fn changes_owner(&self) -> bool {
        match self.number {
            SYS_fchown | SYS_fchownat => true,
            #[cfg(target_arch = "x86_64")]
            SYS_chown | SYS_lchown => true,
            _ => false,
        }
    }

    /// Whether it is a `chdir`.
    pub fn enters_directory(&self) -> bool {
        self.is_made && self.number == SYS_chdir
    }

    /// Whether it ties a watch, a mount or its own process to an inode, and is not restarted after ESTALE.
    pub fn attaches(&self) -> bool {
        let watches = [SYS_inotify_add_watch, SYS_fanotify_mark].contains(&self.number);
        watches || self.mounts() || [SYS_fchdir, SYS_chroot, SYS_open_tree].contains(&self.number)
    }

    /// Whether it is an `ftruncate`.
    pub fn truncates_descriptor(&self) -> bool {
        self.is_made && self.number == SYS_ftruncate
    }

    /// Whether it sets up a mount.
    pub fn mounts(&self) -> bool {
        matches!(self.number, SYS_mount | SYS_fsconfig)
    }

    /// Whether it is an `exec`.
    pub fn executes(&self) -> bool {
        matches!(self.number, SYS_execve | SYS_execveat)
    }

    /// The descriptor through which it takes an `fcntl` lock for its process, if it does.
    pub fn locked_descriptor(&self) -> Option<u32> {
        let [descriptor, command, ..] = self.arguments;
        let locks = matches!(self.number, SYS_fcntl | NARROW_FCNTL | NARROW_FCNTL64)
            && matches!(command as i32, F_SETLK | F_SETLKW | NARROW_SETLK64 | NARROW_SETLKW64);
        (self.is_made && locks).then_some(descriptor as u32)
    }

    /// Reads a thread's `syscall` file.
    pub fn parse(line: &str) -> Option<Self> {
        let mut fields = line.split_whitespace();
        let (number, mut arguments) = (fields.next()?.parse().ok()?, [0; 6]);
        for argument in &mut arguments {
            *argument = u64::from_str_radix(fields.next()?.trim_start_matches("0x"), 16).ok()?;
        }
        // The stack pointer and the program counter follow, and a worker has neither.
        let may_be_narrow =
            u32::from_str_radix(fields.next()?.trim_start_matches("0x"), 16).is_ok();
        Some(Self { number, arguments, is_made: fields.next()? != "0x0", may_be_narrow })
    }
}
