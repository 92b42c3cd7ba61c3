//! Finds and removes Tarn's mounts, without asking their daemons, which may be dead or paused.

mod occupants;

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::iter::successors;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxAttributes, StatxFlags, openat, statx};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, UnmountFlags, fsconfig_create, fsmount, fsopen,
};
use rustix::process::Pid;

use crate::loop_device::parse_number;

/// What follows `fuse.` or `fuseblk.` in the type of Tarn's mounts.
pub(crate) const SUBTYPE: &str = "tarn";

/// Any user can have very many mounts, and each of these costs a pass over the table.
const ROOTS_MAX: usize = 64;

/// Two calls seldom fit between the requests of a program that polls a mount, but a try takes only
/// microseconds.
const EXPIRY_TRIES: usize = 256;

/// A mount of a volume, as the kernel lists it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MountEntry {
    /// Where it is mounted.
    pub directory: PathBuf,
    /// The volume's URL.
    pub source: String,
    /// Its device number as `major:minor`, which no other mount on the machine has while this one
    /// exists.
    pub device: String,
    /// The user who runs its daemon.
    pub owner: u32,
}

/// How much of a volume a table of mounts shows. The paths start from the volume's root.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct View {
    /// The directories that are mounted somewhere, and not wholly hidden there.
    pub roots: Vec<PathBuf>,
    /// What has another mount on it.
    pub covered: Vec<PathBuf>,
}

/// What to do about programs that still use a mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unmount {
    /// Fail with EBUSY.
    IfIdle,
    /// Hide the mount, and let them carry on.
    Detach,
    /// Hide the mount, and fail whatever they are waiting for.
    Abort,
}

/// The absolute path of `directory`, with no symbolic links, even if a dead mount is there.
pub fn resolve(directory: &Path) -> io::Result<PathBuf> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let look = || {
        let opened = rustix::fs::open(directory, flags, Mode::empty())?;
        fs::read_link(format!("/proc/self/fd/{}", opened.as_raw_fd()))
    };
    // If a rival detaches a mount between those two calls, the path starts from that mount's root.
    let mut path = look()?;
    loop {
        match look()? {
            again if again == path => return Ok(path),
            again => path = again,
        }
    }
}

impl MountEntry {
    /// The uppermost mount on `directory`, if it is Tarn's. The path must come from [`resolve`].
    pub fn at(directory: &Path) -> io::Result<Option<Self>> {
        // Reading the table takes milliseconds on a machine with hundreds of mounts.
        if is_surely_no_mount_point(directory) {
            return Ok(None);
        }
        Ok(Self::find(&fs::read("/proc/self/mountinfo")?, directory))
    }

    /// The mounts of the volume at `url`.
    pub fn all_of(url: &str) -> io::Result<Vec<Self>> {
        let table = fs::read("/proc/self/mountinfo")?;
        Ok(rows(&table)
            .filter_map(|fields| Self::of(&fields))
            .filter(|it| it.source == url)
            .collect())
    }

    /// Whether mounting `url` can have made it. A point's mount has that point's exact time, and not the one that was asked for.
    pub fn may_be_of(&self, url: &str) -> bool {
        match (self.source.rsplit_once('@'), url.rsplit_once('@')) {
            // No snapshot's name has a colon.
            (Some((volume, time)), Some((asked, _))) if time.contains(':') => volume == asked,
            _ => self.source == url,
        }
    }

    /// Takes the mount out of the tree, and fails if it is no longer the uppermost on its directory.
    ///
    /// Without root this takes `fusermount3`, which goes by path alone. And a new mount can be just like
    /// one that has gone. So the caller holds the directory's [`MountLock`](crate::mount_lock::MountLock).
    pub fn unmount(&self, how: Unmount) -> io::Result<()> {
        let (outcome, helper_flags) = match how {
            Unmount::IfIdle => (self.expire(), "-u"),
            Unmount::Detach => (self.detach(UnmountFlags::empty()), "-uz"),
            Unmount::Abort => (self.detach(UnmountFlags::FORCE), "-uz"),
        };
        if outcome.as_ref().err().and_then(Errno::from_io_error) != Some(Errno::PERM) {
            return outcome;
        }
        if how == Unmount::Abort {
            // `fusermount3` cannot abort a connection, but the mount's owner may write to its abort
            // file, if that exists.
            let _ = abort_switch(self).and_then(|switch| Ok(rustix::io::write(switch, b"1")?));
        }
        let mut helper = Command::new("fusermount3");
        let output =
            helper.env("LC_ALL", "C").arg(helper_flags).arg("--").arg(&self.directory).output()?;
        match String::from_utf8_lossy(&output.stderr).trim() {
            _ if output.status.success() => Ok(()),
            complaint if complaint.ends_with("busy") => Err(Errno::BUSY.into()),
            complaint => Err(io::Error::other(complaint)),
        }
    }

    /// Names the mount by a descriptor, which cannot lead to the one beneath.
    fn detach(&self, flags: UnmountFlags) -> io::Result<()> {
        let root =
            rustix::fs::open(&self.directory, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        self.check_device(&root, Path::new(""))?;
        let link = format!("/proc/self/fd/{}", root.as_raw_fd());
        let call = || rustix::mount::unmount(&link, flags | UnmountFlags::DETACH);
        call()?;
        // If another has just been put on top, that call has taken only that one. It fails once this one has gone.
        while call().is_ok() {}
        Ok(())
    }

    /// Removes the mount if it is idle. A descriptor would keep it busy, so this must go by path.
    ///
    /// With `MNT_EXPIRE`, one call only marks an idle mount, and the next removes it. Each call follows
    /// a check that this mount is there, so the one beneath gets at most one, whatever a rival does.
    /// Any use of a mount clears its mark, so the check between them is only that the table has not changed.
    fn expire(&self) -> io::Result<()> {
        if Self::find(&fs::read("/proc/self/mountinfo")?, &self.directory).as_ref() != Some(self) {
            return Err(displaced());
        }
        let table = File::open("/proc/self/mountinfo")?;
        let call = || rustix::mount::unmount(&self.directory, UnmountFlags::EXPIRE);
        for _ in 0..EXPIRY_TRIES {
            // Only what changes from here on can have escaped the check.
            has_changed(&table)?;
            self.check_device(CWD, &self.directory)?;
            let mut outcome = call();
            if outcome == Err(Errno::AGAIN) && !has_changed(&table)? {
                outcome = call();
            }
            if !matches!(outcome, Err(Errno::AGAIN | Errno::BUSY)) {
                return Ok(outcome?);
            }
        }
        Err(Errno::BUSY.into())
    }

    /// The number of its loop device, if it is a `fuseblk` mount.
    pub(crate) fn block_device(&self) -> Option<rustix::fs::Dev> {
        parse_number(&self.device).filter(|number| rustix::fs::major(*number) != 0)
    }

    /// Whether `file` is in this mount. That asks its daemon nothing.
    pub fn holds(&self, file: impl AsFd) -> bool {
        self.check_device(file, Path::new("")).is_ok()
    }

    /// Fails unless `path`, which starts from `base`, leads into this mount's filesystem.
    pub(crate) fn check_device(&self, base: impl AsFd, path: &Path) -> io::Result<()> {
        let found =
            statx(base, path, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
        let device = format!("{}:{}", found.stx_dev_major, found.stx_dev_minor);
        if device == self.device { Ok(()) } else { Err(displaced()) }
    }

    /// Whether this only shows, in a second place, all or part of the mount that its daemon made.
    ///
    /// A copy of a mount namespace lists its mounts in the order of the tree and not by age. So the
    /// table of the `daemon` decides, if that has this mount on the same directory.
    pub fn is_bind_mount(&self, daemon: Option<Pid>) -> io::Result<bool> {
        let theirs = daemon.and_then(|pid| fs::read(format!("/proc/{pid}/mountinfo")).ok());
        let ours = fs::read("/proc/self/mountinfo")?;
        let table = theirs.filter(|it| Self::find(it, &self.directory).as_ref() == Some(self));
        Ok(self.is_bind_mount_in(&table.unwrap_or(ours)))
    }

    /// The mount of a volume that this one hides, if it is on the same directory.
    pub fn beneath(&self) -> io::Result<Option<Self>> {
        let table = fs::read("/proc/self/mountinfo")?;
        let mut here = rows_at(&table, &self.directory).filter_map(|fields| Self::of(&fields));
        Ok(here.find(|entry| entry.device != self.device))
    }

    fn is_bind_mount_in(&self, table: &[u8]) -> bool {
        let whole = |fields: &Vec<&[u8]>| {
            fields.get(2..4) == Some(&[self.device.as_bytes(), b"/".as_slice()][..])
        };
        let (first, named) =
            (rows(table).filter(whole).last(), rows_at(table, &self.directory).next());
        let Some((first, named)) = first.zip(named.filter(whole)) else { return true };
        first != named && !goes_with(table, &first, &named)
    }

    /// The number by which the table knows this mount, wherever it is moved.
    pub fn id(&self) -> Option<Vec<u8>> {
        let table = fs::read("/proc/self/mountinfo").ok()?;
        let row = rows_at(&table, &self.directory).find(|it| Self::of(it).as_ref() == Some(self));
        Some(row?[0].to_vec())
    }

    /// This mount as it is listed now, since it may have been moved, or a directory above it renamed.
    pub fn followed(&self, id: &[u8]) -> Option<Self> {
        let table = fs::read("/proc/self/mountinfo").ok()?;
        let row = rows(&table).find(|fields| fields[0] == id)?;
        Self::of(&row).filter(|found| found.device == self.device)
    }

    /// False if `table` shows that the mount with this id is of another filesystem.
    pub fn may_have_id(&self, id: &str, table: &[u8]) -> bool {
        let row = rows(table).find(|fields| fields.first() == Some(&id.as_bytes()));
        row.is_none_or(|fields| fields.get(2) == Some(&self.device.as_bytes()))
    }

    /// Every directory on which `table` has this mount, or a part of it.
    pub fn directories_in(&self, table: &[u8]) -> Vec<OsString> {
        let ours = rows(table).filter(|fields| fields.get(2) == Some(&self.device.as_bytes()));
        ours.filter_map(|fields| Some(unescape(fields.get(4)?))).collect()
    }

    /// How much of this volume `table` shows.
    pub fn view_in(&self, table: &[u8]) -> View {
        struct Row<'a> {
            parent: &'a [u8],
            is_ours: bool,
            root: PathBuf,
            point: PathBuf,
        }
        let parse = |fields: Vec<_>| {
            let [id, parent, device, root, point, ..] = fields[..] else { return None };
            let (root, point) = (unescape(root).into(), unescape(point).into());
            Some((id, Row { parent, is_ours: device == self.device.as_bytes(), root, point }))
        };
        let mounts: HashMap<_, _> = rows(table).filter_map(parse).collect();
        let mut view = View::default();
        let mut at_point = HashMap::<_, Vec<_>>::new();
        for (id, Row { parent, point, .. }) in &mounts {
            at_point.entry(point.as_path()).or_default().push(*id);
            if let Some(parent) = mounts.get(parent).filter(|it| it.is_ours)
                && let Ok(below) = point.strip_prefix(&parent.point)
            {
                view.covered.push(parent.root.join(below));
            }
        }
        for (id, row) in mounts.iter().filter(|(_, it)| it.is_ours).take(ROOTS_MAX) {
            let lineage = successors(Some(*id), |id| Some(mounts.get(id)?.parent));
            let lineage: HashSet<_> = lineage.take(mounts.len()).collect();
            let mut on_the_way = row.point.ancestors().filter_map(|it| at_point.get(it)).flatten();
            if on_the_way.all(|id| lineage.contains(id)) {
                view.roots.push(row.root.clone());
            }
        }
        view
    }

    fn find(table: &[u8], directory: &Path) -> Option<Self> {
        Self::of(&rows_at(table, directory).next()?)
    }

    fn of(fields: &[&[u8]]) -> Option<Self> {
        let [_, _, device, _, directory, .., kind, source, options] = fields[..] else {
            return None;
        };
        let subtype = kind.strip_prefix(b"fuse.").or(kind.strip_prefix(b"fuseblk."));
        if subtype != Some(SUBTYPE.as_bytes()) {
            return None;
        }
        let mut options = str::from_utf8(options).ok()?.split(',');
        Some(Self {
            directory: unescape(directory).into(),
            source: unescape(source).to_string_lossy().into_owned(),
            device: String::from_utf8_lossy(device).into_owned(),
            owner: options.find_map(|option| option.strip_prefix("user_id="))?.parse().ok()?,
        })
    }
}

/// Whether `file` is in a mount of any volume.
pub fn is_in_volume(file: impl AsFd) -> io::Result<bool> {
    let table = fs::read("/proc/self/mountinfo")?;
    Ok(rows(&table).filter_map(|fields| MountEntry::of(&fields)).any(|mount| mount.holds(&file)))
}

/// Every directory or file on which anything is mounted.
pub fn mount_points() -> io::Result<Vec<PathBuf>> {
    let table = fs::read("/proc/self/mountinfo")?;
    Ok(rows(&table).filter_map(|fields| Some(unescape(fields.get(4)?).into())).collect())
}

/// Whether the mount with this id in `table` is of a volume, and lets nothing be written through it.
pub(crate) fn is_read_only_volume(table: &[u8], id: &str) -> bool {
    rows(table).find(|fields| fields.first() == Some(&id.as_bytes())).is_some_and(|fields| {
        let rest = Vec::from_iter(fields.iter().skip_while(|field| **field != b"-"));
        let is_volume = rest.get(1).is_some_and(|kind| kind.ends_with(SUBTYPE.as_bytes()));
        let options = fields.get(5).into_iter().chain(rest.get(3).copied());
        is_volume
            && options.map(|it| it.split(|byte| *byte == b',').next()).any(|it| it == Some(b"ro"))
    })
}

/// The device and the type of the mount `id` in `table`.
pub(crate) fn device_and_kind<'a>(table: &'a [u8], id: &str) -> Option<(&'a str, &'a str)> {
    let fields = rows(table).find(|fields| fields.first() == Some(&id.as_bytes()))?;
    let kind = fields.iter().skip_while(|field| **field != b"-").nth(1)?;
    Some((str::from_utf8(fields.get(2)?).ok()?, str::from_utf8(kind).ok()?))
}

fn displaced() -> io::Error {
    io::Error::other("the volume is no longer the mount there")
}

/// Whether anything has been mounted or unmounted since `table` was opened or last asked.
fn has_changed(table: &File) -> io::Result<bool> {
    Ok(poll(&mut [PollFd::new(table, PollFlags::PRI)], Some(&Timespec::default()))? > 0)
}

/// The fields of each mount, the latest first.
fn rows(table: &[u8]) -> impl Iterator<Item = Vec<&[u8]>> {
    table.rsplit(|byte| *byte == b'\n').map(|line| line.split(|byte| *byte == b' ').collect())
}

fn rows_at<'a>(table: &'a [u8], directory: &Path) -> impl Iterator<Item = Vec<&'a [u8]>> {
    rows(table).filter(move |fields| fields.get(4).is_some_and(|path| unescape(path) == directory))
}

/// Whether the kernel removes the mount `copy` together with `named`, as it does if both are on one
/// directory, and the mount that holds `named` propagates to the one that holds `copy`.
fn goes_with(table: &[u8], copy: &[&[u8]], named: &[&[u8]]) -> bool {
    let seat = |mount: &[&[u8]], relations: &[&str]| {
        let parent = rows(table).find(|fields| fields.first() == mount.get(1))?;
        let point = PathBuf::from(unescape(mount.get(4)?));
        let below = point.strip_prefix(unescape(parent.get(4)?)).ok()?;
        let tags = parent.iter().skip(6).take_while(|field| **field != b"-");
        let groups = tags.filter_map(|tag| {
            relations.iter().find_map(|relation| tag.strip_prefix(relation.as_bytes()))
        });
        Some((Path::new(&unescape(parent[3])).join(below), groups.collect::<HashSet<_>>()))
    };
    let seats = seat(copy, &["shared:", "master:"]).zip(seat(named, &["shared:"]));
    seats.is_some_and(|(copy, named)| copy.0 == named.0 && !copy.1.is_disjoint(&named.1))
}

/// This `statx` asks for no attribute, so it does not wait for the daemon of a mount that is there.
fn is_surely_no_mount_point(directory: &Path) -> bool {
    statx(CWD, directory, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).is_ok_and(|found| {
        (found.stx_attributes_mask - found.stx_attributes).contains(StatxAttributes::MOUNT_ROOT)
    })
}

/// The table writes white space and backslashes as a backslash and three octal digits.
fn unescape(field: &[u8]) -> OsString {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut plain = parts.next().unwrap_or_default().to_vec();
    for part in parts {
        let (digits, rest) = part.split_at(part.len().min(3));
        plain.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        plain.extend_from_slice(rest);
    }
    OsString::from_vec(plain)
}

/// The file that aborts this connection when written to, and never any later one.
pub(crate) fn abort_switch(entry: &MountEntry) -> io::Result<OwnedFd> {
    let number = parse_number(&entry.device).ok_or(io::ErrorKind::InvalidData)?;
    let path = format!("{}/abort", rustix::fs::major(number) << 20 | rustix::fs::minor(number));
    if let Ok(file) = File::options().write(true).open(format!("/sys/fs/fuse/connections/{path}")) {
        return Ok(file.into());
    }
    // Containers seldom have that directory, but root can mount it for itself alone.
    let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    let connections = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    Ok(openat(connections, path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_has_the_masks_of_every_mount_and_the_roots_of_those_that_show() {
        let table = b"\
            1 1 8:1 / / rw - ext4 disk rw\n\
            40 1 0:51 / /host/volume rw - fuse.tarn s3://b/v rw,user_id=0\n\
            41 1 0:60 / /host rw - tmpfs mask rw\n\
            42 1 0:51 /team /project rw - fuse.tarn s3://b/v rw,user_id=0\n\
            43 42 0:61 / /project/secret rw - tmpfs mask rw\n";
        let view = MountEntry::find(table, Path::new("/project")).unwrap().view_in(table);
        assert_eq!(
            view,
            View { roots: vec!["/team".into()], covered: vec!["/team/secret".into()] }
        );
    }

    #[test]
    fn finds_only_the_uppermost_mount() {
        let table = b"\
            40 1 0:51 / /a\\040b rw - fuse.tarn s3://b/old rw,user_id=0,group_id=0\n\
            41 40 0:52 / /a\\040b rw shared:3 - fuse.tarn s3://b/new rw,user_id=7,group_id=7\n\
            42 1 0:53 / /c rw - fuse.tarn s3://b/hidden rw,user_id=0,group_id=0\n\
            43 42 0:54 / /c rw - tmpfs tmpfs rw\n";
        let found = MountEntry::find(table, Path::new("/a b")).unwrap();
        assert_eq!((&*found.source, &*found.device, found.owner), ("s3://b/new", "0:52", 7));
        assert_eq!(MountEntry::find(table, Path::new("/c")), None);
    }

    #[test]
    fn tells_bind_mounts_from_the_daemons_own() {
        let table = b"\
            40 1 0:51 / /own rw - fuse.tarn s3://b/v rw,user_id=0\n\
            41 1 0:51 / /whole rw - fuse.tarn s3://b/v rw,user_id=0\n\
            42 1 0:52 /sub /part rw - fuse.tarn s3://b/w rw,user_id=0\n";
        let is_bound = |at| MountEntry::find(table, Path::new(at)).unwrap().is_bind_mount_in(table);
        assert_eq!(["/own", "/whole", "/part"].map(is_bound), [false, true, true]);
    }
}
