//! Having a command load the library that answers its `stat` calls from a mount's table.
//!
//! This program carries the library, and writes it out at first use. Every program that the command starts must
//! be able to load it, for as long as any lives, or the loader complains. So it is never removed, and is not
//! kept in a temporary directory, where somebody else could later take its place.

mod empty_library;
mod filters;

use std::ffi::OsString;
use std::fs::{self, Permissions};
use std::hash::{DefaultHasher, Hasher};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::{env, io};

use rustix::fs::{
    AtFlags, CWD, StatVfsMountFlags, StatxAttributes, StatxFlags, statfs, statvfs, statx,
};
use rustix::process::geteuid;
use tarn_table::LIBRARY;

/// Empty where the library has not been ported.
const BYTES: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libtarn_preload.so"));
/// The path of the mount. If it is set but empty, nothing is preloaded.
const ROOT: &str = "TARN_TABLE";
const PRELOAD: &str = "LD_PRELOAD";
/// What glibc may put for `$PLATFORM`. musl leaves that as it is, finds no such file, and says nothing.
const PLATFORMS: [&str; 3] = ["x86_64", "haswell", "xeon_phi"];
const NARROW_PLATFORMS: [&str; 2] = ["i686", "i586"];

/// The variables that turn the library on for the mount that `directory` is in.
pub(crate) fn variables(directory: &Path) -> io::Result<Vec<(&'static str, OsString)>> {
    if BYTES.is_empty() || env::var_os(ROOT).is_some_and(|root| root.is_empty()) {
        return Ok(Vec::new());
    }
    let mut libraries = env::var_os(PRELOAD).unwrap_or_default();
    if !libraries.to_string_lossy().contains(LIBRARY) {
        // It comes last, since it answers nothing that a later library wants to see.
        libraries.push(if libraries.is_empty() { "" } else { ":" });
        libraries.push(install()?.join("$PLATFORM").join(LIBRARY));
    }
    Ok(vec![(PRELOAD, libraries), (ROOT, root_above(directory)?.into())])
}

/// The variable that tells the library how many seccomp filters it need not fear: this process's, and so many `more`.
pub(crate) fn harmless_filters(more: u32) -> [(&'static str, String); 1] {
    [("TARN_TABLE_FILTERS", (filters::count_harmless() + more).to_string())]
}

fn root_above(directory: &Path) -> io::Result<PathBuf> {
    let mut path = tarn_fuse::resolve(directory)?;
    let look = |path: &Path| statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
    while !look(&path)?.stx_attributes.contains(StatxAttributes::MOUNT_ROOT) && path.pop() {}
    Ok(path)
}

/// The directory that has the library.
fn install() -> io::Result<PathBuf> {
    let home = home()?;
    let mut hasher = DefaultHasher::new();
    hasher.write(BYTES);
    let folder = home.join(format!("{:016x}", hasher.finish()));
    if folder.exists() {
        return Ok(folder);
    }
    let draft = tempfile::tempdir_in(&home)?;
    put(draft.path(), BYTES)?;
    PLATFORMS.iter().try_for_each(|name| symlink(".", draft.path().join(name)))?;
    for narrow in NARROW_PLATFORMS.map(|name| draft.path().join(name)) {
        fs::create_dir(&narrow)?;
        put(&narrow, &empty_library::for_i386())?;
    }
    match fs::rename(&draft, &folder) {
        Err(error) if !folder.exists() => Err(error),
        _ => Ok(folder),
    }
}

fn home() -> io::Result<PathBuf> {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let cache =
        cache.or_else(|| Some(env::home_dir()?.join(".cache"))).filter(|it| it.is_absolute());
    let parent = if geteuid().is_root() { Some("/var/lib".into()) } else { cache };
    let home = parent.ok_or(io::ErrorKind::NotFound)?.join("tarn-preload");
    let unfit = |why| Err(io::Error::other(format!("{} {why}", home.display())));
    let existing = home.ancestors().find(|path| path.exists()).unwrap_or(&home);
    if home.as_os_str().as_bytes().iter().any(|byte| b" :$".contains(byte)) {
        return unfit("has a space, a colon or a dollar sign, which LD_PRELOAD cannot hold");
    } else if statfs(existing)?.f_type == libc::FUSE_SUPER_MAGIC {
        return unfit("is on a FUSE mount, which would slow the start of every program");
    } else if statvfs(existing)?.f_flag.contains(StatVfsMountFlags::NOEXEC) {
        return unfit("is mounted noexec");
    }
    if existing != home {
        fs::create_dir_all(&home)?;
        fs::set_permissions(&home, Permissions::from_mode(0o755))?;
    }
    match home.metadata()? {
        it if it.uid() == geteuid().as_raw() && it.mode() & 0o033 == 0o011 => Ok(home),
        _ => unfit("must be this user's, with the mode 755"),
    }
}

/// After a crash, a file that had not been synced could be empty.
fn put(folder: &Path, library: &[u8]) -> io::Result<()> {
    fs::write(folder.join(LIBRARY), library)?;
    for (path, mode) in [(&*folder.join(LIBRARY), 0o644), (folder, 0o755)] {
        fs::set_permissions(path, Permissions::from_mode(mode))?;
        fs::File::open(path)?.sync_all()?;
    }
    Ok(())
}
