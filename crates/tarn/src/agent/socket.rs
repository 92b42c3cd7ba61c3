//! The socket of an agent or a CSI driver, whose mode decides who may call.

use std::fs::{self, DirBuilder, File, Permissions};
use std::os::unix::fs::{
    DirBuilderExt, FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt, chown,
};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{self, Path, PathBuf};

use rustix::fs::Mode;
use rustix::process::umask;
use tarn_api::Kind;

use crate::failure::Failure;

/// Listens for root and `group`. The file is a lock that keeps a second listener away. No other thread may be running.
pub(crate) fn listen(path: &Path, group: Option<u32>) -> Result<(UnixListener, File), Failure> {
    let at = |error| Failure::at(path, error);
    let path = &path::absolute(path).map_err(at)?;
    let lock = File::options()
        .append(true)
        .create(true)
        .mode(0o600)
        .open(path.with_added_extension("lock"));
    let lock = lock.map_err(at)?;
    let is_other_file = path.symlink_metadata().is_ok_and(|found| !found.file_type().is_socket());
    if lock.try_lock().is_err() || is_other_file || UnixStream::connect(path).is_ok() {
        return Err(Failure::of(Kind::Exists, format!("{} is taken", path.display()))
            .hint("Another agent or driver may be running. If not, choose another --socket."));
    }
    let _ = fs::remove_file(path);
    // Whoever connected before its mode was set would stay connected.
    let usual = umask(Mode::from_raw_mode(0o177));
    let listener = UnixListener::bind(path).map_err(at);
    umask(usual);
    let listener = listener?;
    if group.is_some() {
        chown(path, None, group).map_err(at)?;
        fs::set_permissions(path, Permissions::from_mode(0o660)).map_err(at)?;
    }
    Ok((listener, lock))
}

/// Makes a directory if need be, and resolves it. It fails if anybody but root could change what is in it, or
/// where its path leads.
pub(super) fn root_directory(path: &Path) -> Result<PathBuf, Failure> {
    let at = |error| Failure::at(path, error);
    let given = path::absolute(path).map_err(at)?;
    let check = |whole: &Path| {
        let is_open = |part: &&Path| {
            part.symlink_metadata().is_ok_and(|found| {
                let is_sticky = *part != whole && found.mode() & libc::S_ISVTX != 0;
                found.uid() != 0 || (found.is_dir() && found.mode() & 0o022 != 0 && !is_sticky)
            })
        };
        whole.ancestors().find(is_open).map_or(Ok(()), |open| {
            Err(Failure::of(
                Kind::Refused,
                format!("other users than root can change {}", open.display()),
            )
            .hint("Choose a directory of root's own, such as one in /run or /mnt."))
        })
    };
    check(&given)?;
    DirBuilder::new().recursive(true).mode(0o755).create(path).map_err(at)?;
    let resolved = path.canonicalize().map_err(at)?;
    check(&given).and(check(&resolved)).map(|()| resolved)
}
