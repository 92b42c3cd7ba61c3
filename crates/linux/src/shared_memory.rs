//! Memory that this process writes, and that any process which is told its path may read.
//!
//! The file cannot be given to its reader, who could then change or truncate it. So anybody may read it, and
//! its name is the secret. **Its first word is a robust futex**: it has a thread's id until this is dropped, or until the
//! kernel erases that, as the process dies or executes another program. That comes before any other sign of either.

use std::fs::{self, DirBuilder, File, Permissions};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::{io, ptr, slice, thread};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::process::geteuid;

use crate::threads::Thread;

/// Memory is taken in steps of this size.
const STEP_BYTES: usize = 128 << 10;

/// The writer's side.
pub struct SharedMemory {
    mapping: Arc<Mapping>,
    file: File,
    path: PathBuf,
    reserved_bytes: usize,
    _folder: Folder,
    /// Dropping it ends the thread that owns the futex.
    _owned: mpsc::Sender<()>,
}

struct Mapping(&'static [AtomicU64]);

/// A directory that cannot be listed, and is locked for as long as it is in use.
struct Folder {
    path: PathBuf,
    _lock: File,
}

impl SharedMemory {
    /// Makes a file called `secret` in the new directory `folder`. It takes no memory until some is [reserved](Self::reserve).
    pub fn new(folder: PathBuf, secret: &str, bytes: usize) -> io::Result<Self> {
        DirBuilder::new().mode(0o700).create(&folder)?;
        let (path, lock) = (folder.join(secret), lock(&folder)?);
        lock.set_permissions(Permissions::from_mode(0o711))?;
        let _folder = Folder { path: folder, _lock: lock };
        let file =
            File::options().read(true).write(true).create_new(true).mode(0o400).open(&path)?;
        file.set_permissions(Permissions::from_mode(0o444))?;
        file.set_len(bytes as u64)?;
        fallocate(&file, FallocateFlags::empty(), 0, STEP_BYTES as u64)?;
        let mapping = Arc::new(Mapping::of(&file, bytes)?);
        let _owned = own_futex(mapping.clone())?;
        Ok(Self { mapping, file, path, reserved_bytes: STEP_BYTES, _folder, _owned })
    }

    /// What a reader opens.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The memory. Touching more than has been reserved raises SIGBUS if its filesystem is full.
    pub fn words(&self) -> &[AtomicU64] {
        self.mapping.0
    }

    /// Makes sure of the first `bytes`.
    pub fn reserve(&mut self, bytes: usize) -> io::Result<()> {
        let bytes = bytes.next_multiple_of(STEP_BYTES);
        if bytes > size_of_val(self.words()) {
            return Err(io::ErrorKind::StorageFull.into());
        } else if bytes > self.reserved_bytes {
            let (start, length) = (self.reserved_bytes, bytes - self.reserved_bytes);
            fallocate(&self.file, FallocateFlags::empty(), start as u64, length as u64)?;
            self.reserved_bytes = bytes;
        }
        Ok(())
    }

    /// Removes the folders whose paths begin with `prefix`, and that this user's dead processes have left.
    pub fn remove_abandoned(prefix: &str) {
        let entries = Path::new(prefix).parent().and_then(|parent| fs::read_dir(parent).ok());
        for path in entries.into_iter().flatten().flatten().map(|entry| entry.path()) {
            if path.to_string_lossy().starts_with(prefix)
                && let Ok(_lock) = lock(&path)
            {
                drop(Folder { path, _lock });
            }
        }
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        self.words()[0].store(0, Ordering::SeqCst);
        // Idle readers keep the file mapped for as long as they like.
        let (flags, kept) = (FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 4096);
        _ = fallocate(&self.file, flags, kept, self.reserved_bytes as u64);
    }
}

impl Mapping {
    fn of(file: &File, bytes: usize) -> io::Result<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the mapping is new, and no reference to it outlives this value.
        unsafe {
            let start = mmap(ptr::null_mut(), bytes, protection, MapFlags::SHARED, file, 0)?;
            Ok(Self(slice::from_raw_parts(start.cast(), bytes / size_of::<AtomicU64>())))
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: see above.
        _ = unsafe { munmap(self.0.as_ptr().cast_mut().cast(), size_of_val(self.0)) };
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.path);
    }
}

fn lock(folder: &Path) -> io::Result<File> {
    let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
    let folder = File::options().read(true).custom_flags(flags).open(folder)?;
    if folder.metadata()?.uid() != geteuid().as_raw() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok(folder.try_lock().map(|()| folder)?)
}

/// Starts a thread that owns the first word of `mapping` until the result is dropped. A thread has one
/// list of robust futexes, which is otherwise the C library's. Its mutexes would show our addresses to the readers.
fn own_futex(mapping: Arc<Mapping>) -> io::Result<mpsc::Sender<()>> {
    let ((owned, until_dropped), (report, reported)) = (mpsc::channel::<()>(), mpsc::channel());
    let own = move || {
        // A `robust_list_head`, and then the list's one entry.
        let mut list = [0usize; 4];
        let (head, entry) = (list.as_ptr().addr(), list[3..].as_ptr().addr());
        list = [entry, mapping.0.as_ptr().addr().wrapping_sub(entry), 0, head];
        // SAFETY: the list and the mapping last until the list has been withdrawn.
        let set = |head: *const usize| unsafe {
            libc::syscall(libc::SYS_set_robust_list, head, size_of::<[usize; 3]>())
        };
        if set(list.as_ptr()) == 0 {
            mapping.0[0].store(Thread::current().0.into(), Ordering::SeqCst);
            _ = report.send(());
            _ = until_dropped.recv();
            set(ptr::null());
        }
    };
    thread::Builder::new().name("table".into()).stack_size(64 << 10).spawn(own)?;
    reported.recv().map(|()| owned).map_err(|_| io::ErrorKind::Unsupported.into())
}
