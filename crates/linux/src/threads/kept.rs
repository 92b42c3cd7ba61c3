//! The files in `/proc` that a reader of requests has read last, which it keeps open.
//!
//! To open and close one costs several times as much as to read it, and the next request is usually the same thread's.
//! The kernel makes the text afresh at each read, checks the right to it again, and fails once the file's own thread has gone.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::Thread;

/// Each is one line, which the kernel gives in one read.
const NAMES: [&str; 2] = ["syscall", "stat"];
const LINE_BYTES_MAX: usize = 1536;

type Files = [Option<(Thread, File)>; NAMES.len()];

thread_local! {
    static KEPT: RefCell<Option<Files>> = const { RefCell::new(None) };
}

/// Has the calling thread keep those files until it ends. It must never leave the daemon's table of descriptors.
pub(crate) fn keep_files() {
    KEPT.set(Some(Files::default()));
}

impl Thread {
    /// Its file `name`, if that is one to keep and can be read. A failure tells nothing.
    pub(super) fn read_kept(self, name: &str) -> Option<String> {
        let position = NAMES.iter().position(|it| *it == name)?;
        KEPT.with_borrow_mut(|files| {
            let kept = &mut files.as_mut()?[position];
            let is_its_own = |(thread, _): &(Self, File)| *thread == self;
            let (line, file) = match kept.take().filter(is_its_own) {
                Some((_, file)) => (line_of(&file), file),
                None => File::open(self.path_of(name)?).map(|it| (line_of(&it), it)).ok()?,
            };
            *kept = line.is_ok().then_some((self, file));
            line.ok()
        })
    }
}

fn line_of(file: &File) -> io::Result<String> {
    let mut line = [0; LINE_BYTES_MAX];
    match file.read_at(&mut line, 0)? {
        LINE_BYTES_MAX => Err(io::ErrorKind::FileTooLarge.into()),
        length => Ok(String::from_utf8_lossy(&line[..length]).into_owned()),
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::thread;

    use super::*;

    fn is_kept(sought: Thread) -> bool {
        KEPT.with_borrow(|files| files.iter().flatten().flatten().any(|it| it.0 == sought))
    }

    #[test]
    fn a_kept_file_is_read_afresh_and_ends_with_its_thread() {
        let read = || {
            assert_eq!(Thread::current().read_kept("stat"), None);
            keep_files();
            for name in ["first", "second"] {
                std::fs::write("/proc/thread-self/comm", name).unwrap();
                assert!(Thread::current().read("stat").unwrap().contains(&format!("({name})")));
                assert!(is_kept(Thread::current()));
            }
            let mut child = Command::new("sleep").arg("600").spawn().unwrap();
            let other = Thread(child.id());
            assert!(other.read("stat").unwrap().starts_with(&format!("{} ", other.0)));
            assert!(is_kept(other) && !is_kept(Thread::current()));
            child.kill().and_then(|()| child.wait()).unwrap();
            assert_eq!(other.read("stat"), None);
            assert!(!is_kept(other));
        };
        thread::spawn(read).join().unwrap();
    }
}
