//! The system calls that raise the events of each change.
//!
//! | call | event |
//! | --- | --- |
//! | `mknod`, `mkdir` | `CREATE` |
//! | `unlink`, `rmdir` | `DELETE`, and `DELETE_SELF` on a real inode |
//! | `rename` | `MOVED_FROM` and `MOVED_TO`, and `MOVE_SELF` on a real inode |
//! | `utimensat` | `MODIFY` if it sets only the modification time, and `ATTRIB` if it sets both |
//! | `open` for writing, and `close` | `CLOSE_WRITE` |
//!
//! These calls are harmless only on our own mount. So none follows a link or crosses a mount point.

use std::os::fd::{AsFd, OwnedFd};
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{
    AtFlags, FileType, Mode, OFlags, ResolveFlags, Timespec, Timestamps, UTIME_NOW, UTIME_OMIT,
    mkdirat, mknodat, openat2, renameat, unlinkat, utimensat,
};
use rustix::io::{Errno, Result};
use tarn_format::{Entry, Ino, Kind};
use tarn_fs::{EntryChange, EntryEvent, EntryTable, Link};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::own_calls::{NAME_BYTES, node_of, open_by_number};
use tarn_linux::threads::Thread;

use crate::lookout::Watches;
use crate::replay::{POLL_INTERVAL, Replay, Role};

const ASIDE_TRIES_MAX: usize = 4;
const MOVE_TRIES_MAX: usize = 8;

/// While this exists, its thread is the replaying thread.
pub(crate) struct Calls<'a> {
    replay: &'a Replay,
    root: Rc<OwnedFd>,
    table: &'a EntryTable,
    /// Those that are to be told.
    watches: &'a Watches,
    /// All that are known.
    listeners: &'a Watches,
    /// The directory that was opened last, since changes come in runs.
    recent: Option<(NodeId, Rc<OwnedFd>)>,
}

/// A name in an open directory.
struct Spot {
    directory: Rc<OwnedFd>,
    dentry: Dentry,
}

impl<'a> Calls<'a> {
    pub(crate) fn begin(
        replay: &'a Replay,
        root: OwnedFd,
        table: &'a EntryTable,
        watches: &'a Watches,
        listeners: &'a Watches,
    ) -> Self {
        replay.thread.store(Thread::current().0, SeqCst);
        Self { replay, root: Rc::new(root), table, watches, listeners, recent: None }
    }

    /// Raises `ATTRIB` on all that is watched.
    pub(crate) fn touch_everything(&mut self) {
        for ino in self.watches.inodes() {
            self.touch_watched(ino, false);
        }
    }

    /// `is_dead` says whether the inode is known to have no name left.
    pub(crate) fn raise(
        &mut self,
        EntryChange { event, link, entry }: &EntryChange,
        is_dead: bool,
    ) {
        let is_watched_file = entry.kind != Kind::Directory && self.watches.has(entry.ino);
        match event {
            EntryEvent::Created => self.create(link, *entry),
            EntryEvent::Removed | EntryEvent::Replaced => {
                match is_watched_file {
                    true if is_dead => {
                        self.drop_stale_name(link, *entry);
                        self.remove_aside(entry.ino.into(), false);
                    }
                    true => self.touch_watched(entry.ino, false),
                    false => {}
                }
                if *event == EntryEvent::Removed {
                    self.remove(link, *entry, is_dead);
                }
            }
            EntryEvent::MovedFrom(origin) => {
                // It is owed to each node that the rename does not really move.
                if entry.kind == Kind::Directory {
                    self.replay.untold_moves.lock().extend(self.watches.of(entry.ino));
                }
                if self.rename(origin, link, *entry).is_none() {
                    self.remove(origin, *entry, false);
                    self.create(link, *entry);
                }
                is_watched_file.then(|| self.rename_aside(entry.ino));
            }
            EntryEvent::Written | EntryEvent::Altered => {
                let is_written = *event == EntryEvent::Written;
                let mut is_told = false;
                for spot in self.spots(link).iter().filter(|_| !link.name.is_empty()) {
                    is_told |=
                        self.touch(spot, self.present(*entry), is_written) == Some(entry.ino);
                }
                if !is_told {
                    self.touch_watched(entry.ino, is_written);
                }
            }
        }
    }

    fn create(&mut self, link: &Link, entry: Entry) {
        for spot in self.spots(link) {
            let (directory, name) = (&spot.directory, &spot.dentry.name);
            let made = self.staged(&[(&spot, Role::Absent)], || match entry.kind {
                Kind::Directory => mkdirat(directory, name, Mode::RWXU),
                _ => mknodat(directory, name, FileType::RegularFile, Mode::RWXU, 0),
            });
            made.unwrap_or_else(|_| self.point_at(&spot, entry));
        }
    }

    fn remove(&mut self, link: &Link, entry: Entry, is_dead: bool) {
        let is_directory = entry.kind == Kind::Directory;
        // The kernel marks a directory as dead once it has removed it. So a real node is used
        // only if the directory really is gone.
        let mut untold =
            if is_directory && is_dead { self.watches.of(entry.ino).to_vec() } else { Vec::new() };
        for spot in self.spots(link) {
            let real = untold.iter().copied().find(|it| self.replay.nodes.is_at(*it, &spot.dentry));
            let role =
                real.map_or_else(|| Role::Phantom(self.replay.phantom(is_directory)), Role::Former);
            match self.unlink(&spot, role, is_directory) {
                Ok(()) => untold.retain(|node| Some(*node) != real),
                Err(_) => self.point_at(&spot, entry),
            }
        }
        untold.into_iter().for_each(|node| self.remove_directory(node));
    }

    /// A lookup has the kernel drop a name even while it is in use, as by a descriptor with `O_PATH`, whose close we never see.
    fn drop_stale_name(&mut self, link: &Link, entry: Entry) {
        if let Some(spot) = self.spot(link.directory.into(), link) {
            drop(self.staged(&[(&spot, self.present(entry))], || spot.open(OFlags::PATH)));
        }
    }

    /// Tells a dead directory's own watches, wherever the kernel has it.
    fn remove_directory(&mut self, node: NodeId) {
        // An open descriptor would put the event off.
        self.recent = None;
        if let Some(dentry) = self.replay.nodes.dentry_of(node) {
            // Removing it from a watched directory would name it there a second time.
            let is_parent_watched = self.listeners.has(self.replay.nodes.ino(dentry.directory));
            let directory = self.open_directory(dentry.directory).filter(|_| !is_parent_watched);
            let spot = directory.map(|directory| Spot { directory, dentry: dentry.clone() });
            if spot.is_some_and(|spot| self.unlink(&spot, Role::Former(node), true).is_ok()) {
                return;
            }
            self.replay.nodes.displace(node, &dentry);
        }
        self.remove_aside(node, true);
    }

    fn unlink(&self, spot: &Spot, role: Role, is_directory: bool) -> Result<()> {
        let flags = if is_directory { AtFlags::REMOVEDIR } else { AtFlags::empty() };
        self.staged(&[(spot, role)], || unlinkat(&spot.directory, &spot.dentry.name, flags))
    }

    /// A directory that the kernel holds is really moved, so the watches on it and under it follow.
    fn rename(&mut self, origin: &Link, link: &Link, entry: Entry) -> Option<()> {
        let nodes = &*self.replay.nodes;
        let [from, to] = [origin, link].map(|link| match self.watches.of(link.directory) {
            [] => self.spot(link.directory.into(), link),
            [node] => self.spot(*node, link),
            _ => None,
        });
        let (from, to) = (from?, to?);
        if entry.kind != Kind::Directory {
            return self.move_between(&from, Role::Phantom(self.replay.phantom(false)), &to).ok();
        }
        // A program may be entering it by its new name just now, and the kernel then follows the move.
        let arrived = || nodes.directory_at(&to.dentry).filter(|it| nodes.ino(*it) == entry.ino);
        for tries_left in (0..MOVE_TRIES_MAX).rev() {
            let (mut found, mut outcome) = (None, Err(Errno::BUSY));
            let attempt = || {
                found = arrived();
                if found.is_none() {
                    outcome = self.move_directory(&from, entry.ino, &to);
                }
            };
            self.replay.hook.while_unmoved(entry.ino, &to.dentry, Box::new(attempt));
            match found {
                Some(node) if tries_left == 0 || !nodes.is_stand_in(node) => {
                    return self.rename_again(node, &from, &to).ok();
                }
                None if outcome.is_ok() || arrived().is_none() => return outcome.ok(),
                _ => std::thread::sleep(POLL_INTERVAL),
            }
        }
        None
    }

    fn move_directory(&self, from: &Spot, ino: Ino, to: &Spot) -> Result<()> {
        let nodes = &self.replay.nodes;
        match nodes.directory_at(&from.dentry).filter(|node| nodes.ino(*node) == ino) {
            Some(node) => {
                self.move_between(from, Role::Former(node), to).map(|()| self.note_told(node))
            }
            None => self.move_between(from, Role::Phantom(self.replay.phantom(true)), to),
        }
    }

    fn note_told(&self, moved: NodeId) {
        self.replay.untold_moves.lock().remove(&moved);
    }

    /// Raises the events of a directory's move that the kernel has already followed.
    fn rename_again(&mut self, node: NodeId, from: &Spot, to: &Spot) -> Result<()> {
        // It may have a watch that is yet to be found.
        self.replay.untold_moves.lock().insert(node);
        if from.dentry.directory == to.dentry.directory {
            let cast = [(from, Role::Borrowed(node)), (to, Role::Lent(node))];
            return self.staged(&cast, || Spot::rename(from, to)).map(|()| self.note_told(node));
        }
        let phantom = Role::Phantom(self.replay.phantom(true));
        if !self.listeners.has(self.replay.nodes.ino(to.dentry.directory)) {
            let [_, aside] = self.aside().ok_or(Errno::BUSY)?;
            return self.move_between(from, phantom, &aside);
        }
        self.while_aside(node, |calls, aside| {
            calls
                .staged(&[(from, phantom), (to, Role::Vacated(node))], || Spot::rename(from, to))?;
            // Later, it would reach the watch that is added in answer to these events.
            let _ = calls.move_aside(node, aside).map(|()| calls.note_told(node));
            Ok(())
        })
    }

    /// Raises `MOVE_SELF` alone. That takes a rename, which is made where no other watch hears it.
    pub(crate) fn tell_moved(&mut self, node: NodeId) {
        let nodes = &self.replay.nodes;
        if !nodes.is_directory(node) {
            return self.rename_aside(nodes.ino(node));
        }
        if nodes.dentry_of(node).is_none() && !self.table.has_name(nodes.ino(node)) {
            return;
        }
        let tell =
            |calls: &mut Self| calls.while_aside(node, |calls, at| calls.move_aside(node, at));
        // Without root, it may be out of reach where it is.
        if tell(self).is_err() && self.replay.hook.make_way_to(node) {
            let _ = tell(self);
        }
    }

    /// Renames a directory that has stepped aside to `dentry`.
    fn move_aside(&mut self, node: NodeId, dentry: Dentry) -> Result<()> {
        let directory = self.open_directory(dentry.directory).ok_or(Errno::BUSY)?;
        let from = Spot { directory, dentry };
        self.move_between(&from, Role::Former(node), &from.beside())
    }

    /// Makes `call` while `directory` has stepped aside. It fails if a program's call has brought that back too soon, and is then made again.
    fn while_aside(
        &mut self,
        directory: NodeId,
        call: impl Fn(&mut Self, Dentry) -> Result<()>,
    ) -> Result<()> {
        let (replay, mut outcome) = (self.replay, Err(Errno::BUSY));
        for _ in 0..ASIDE_TRIES_MAX {
            let Some(home) = replay.nodes.position(directory) else { break };
            replay.vacating_in.store(home.parent.0, SeqCst);
            replay.hook.while_aside(directory, Box::new(|dentry| outcome = call(self, dentry)));
            replay.vacating_in.store(0, SeqCst);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    fn move_between(&self, from: &Spot, role: Role, to: &Spot) -> Result<()> {
        self.staged(&[(from, role), (to, Role::Absent)], || Spot::rename(from, to))
    }

    /// Raises `MODIFY` or `ATTRIB` on a name whose proper event cannot be raised, so that a watcher
    /// at least looks there.
    fn point_at(&self, spot: &Spot, entry: Entry) {
        self.touch(spot, self.present(entry), entry.kind == Kind::File);
    }

    fn present(&self, entry: Entry) -> Role {
        Role::Present(self.replay.phantom(entry.kind == Kind::Directory))
    }

    /// Returns the inode that the events were raised on.
    fn touch(&self, spot: &Spot, role: Role, is_written: bool) -> Option<Ino> {
        let replay = self.replay;
        let opened = self.staged(&[(spot, role)], || spot.open(OFlags::PATH)).ok()?;
        // Setting one time alone raises `MODIFY`, but only the owner may. The fallback raises
        // `ATTRIB`.
        if !is_written || set_times(&opened, UTIME_OMIT).is_err() {
            set_times(&opened, UTIME_NOW).ok()?;
        }
        if is_written {
            replay.scene.lock().opens_for_writing = true;
            drop(self.staged(&[(spot, role)], || spot.open(OFlags::WRONLY | OFlags::NONBLOCK)));
            replay.scene.lock().opens_for_writing = false;
            replay.writing.store(0, SeqCst);
        }
        node_of(&opened).map(|node| self.replay.nodes.ino(node))
    }

    /// Raises an event for the watches on an inode itself, whatever its names are now.
    fn touch_watched(&mut self, ino: Ino, is_written: bool) {
        for &node in self.watches.of(ino) {
            if node == NodeId::ROOT || self.replay.nodes.is_directory(node) {
                self.open_directory(node).map(|directory| set_times(&directory, UTIME_NOW));
            } else if let Some([spot, _]) = self.aside() {
                self.touch(&spot, Role::Former(node), is_written);
            }
        }
    }

    pub(crate) fn remove_aside(&self, node: NodeId, is_directory: bool) {
        if let Some([spot, _]) = self.aside() {
            let _ = self.unlink(&spot, Role::Former(node), is_directory);
        }
    }

    fn rename_aside(&self, ino: Ino) {
        self.aside().map(|[from, to]| self.move_between(&from, Role::Former(ino.into()), &to));
    }

    /// Two names in a phantom directory. What is done to a file there reaches only its own watches.
    fn aside(&self) -> Option<[Spot; 2]> {
        let phantom = self.replay.phantom(true);
        let dentry = Dentry { directory: NodeId::ROOT, name: vec![b'a'; NAME_BYTES] };
        let entrance = Spot { directory: self.root.clone(), dentry };
        let opened =
            self.staged(&[(&entrance, Role::Phantom(phantom))], || entrance.open(OFlags::PATH));
        let directory = Rc::new(opened.ok()?);
        Some([b"from".as_slice(), b"to"].map(|name| Spot {
            directory: directory.clone(),
            dentry: Dentry { directory: phantom.node(), name: name.to_vec() },
        }))
    }

    /// Makes a call whose lookups find, at each spot in `cast`, the role that is given for it.
    fn staged<T>(&self, cast: &[(&Spot, Role)], call: impl FnOnce() -> Result<T>) -> Result<T> {
        let scene = &self.replay.scene;
        scene.lock().roles = cast.iter().map(|(spot, role)| (spot.dentry.clone(), *role)).collect();
        // A cached name would show the real directory, and the kernel would remove or move that.
        let pretended = cast.iter().filter(|(_, role)| !matches!(role, Role::Present(_)));
        let pretended = Vec::from_iter(pretended.map(|(spot, _)| spot.dentry.clone()));
        let mut outcome = Err(Errno::BUSY);
        self.replay.hook.while_uncached(&pretended, Box::new(|| outcome = call()));
        scene.lock().roles.clear();
        scene.lock().looked_up.clear();
        outcome
    }

    /// Where `link` is in each watched node of its directory.
    fn spots(&mut self, link: &Link) -> Vec<Spot> {
        self.watches.of(link.directory).iter().filter_map(|node| self.spot(*node, link)).collect()
    }

    fn spot(&mut self, node: NodeId, link: &Link) -> Option<Spot> {
        let dentry = Dentry { directory: node, name: link.name.clone() };
        Some(Spot { directory: self.open_directory(node)?, dentry })
    }

    /// A node that has been left behind may have no name, and only root can open it without one.
    fn open_directory(&mut self, node: NodeId) -> Option<Rc<OwnedFd>> {
        if self.recent.as_ref().is_none_or(|(recent, _)| *recent != node) {
            self.recent = None;
            let by_number = || open_by_number(self.root.as_fd(), node).map(Rc::new);
            let is_alive = self.table.has_name(self.replay.nodes.ino(node));
            let otherwise = || by_number().or_else(|| self.open_by_new_name(node));
            let opened = self.open_by_names(node).or_else(|| is_alive.then(otherwise)?);
            self.recent = Some((node, opened?));
        }
        self.recent.as_ref().map(|(_, opened)| opened.clone())
    }

    fn open_by_new_name(&self, node: NodeId) -> Option<Rc<OwnedFd>> {
        let Replay { nodes, hook, .. } = self.replay;
        loop {
            hook.make_way_to(node).then_some(())?;
            let way = nodes.dentries_of(node);
            let opened = self.open_by_names(node);
            // Any call of a program inside it can have taken that name away again.
            let is_intact = || nodes.top_of(node) == NodeId::ROOT && nodes.dentries_of(node) == way;
            if opened.is_some() || is_intact() {
                return opened;
            }
        }
    }

    /// Opens a directory by the names that the kernel has for it and its ancestors. A watch does
    /// not keep ancestors from being evicted, so any missing names come from the table.
    fn open_by_names(&self, node: NodeId) -> Option<Rc<OwnedFd>> {
        let dentries = self.replay.nodes.dentries_of(node);
        let top = dentries.last().map_or(node, |dentry| dentry.directory);
        let above = self.table.ancestry(self.replay.nodes.ino(top))?;
        let mut names = dentries.into_iter().map(|dentry| dentry.name).chain(above).rev();
        let opened = names.try_fold(self.root.clone(), |directory, name| {
            open(&directory, &name, OFlags::PATH | OFlags::DIRECTORY).ok().map(Rc::new)
        })?;
        (node_of(&opened) == Some(node)).then_some(opened)
    }
}

impl Drop for Calls<'_> {
    fn drop(&mut self) {
        self.replay.thread.store(0, SeqCst);
    }
}

impl Spot {
    /// Another name than this made-up one, and as long.
    fn beside(&self) -> Self {
        let mut dentry = self.dentry.clone();
        dentry.name[0] ^= 1;
        Self { directory: self.directory.clone(), dentry }
    }

    fn rename(from: &Self, to: &Self) -> Result<()> {
        renameat(&from.directory, &from.dentry.name, &to.directory, &to.dentry.name)
    }

    fn open(&self, flags: OFlags) -> Result<OwnedFd> {
        open(&self.directory, &self.dentry.name, flags)
    }
}

fn open(directory: &OwnedFd, name: &[u8], flags: OFlags) -> Result<OwnedFd> {
    let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    openat2(directory, name, flags, Mode::empty(), ResolveFlags::NO_XDEV)
}

/// Sets the modification time, and the access time unless `access` is `UTIME_OMIT`.
fn set_times(inode: &OwnedFd, access: i64) -> Result<()> {
    let [last_access, last_modification] =
        [access, UTIME_NOW].map(|tv_nsec| Timespec { tv_sec: 0, tv_nsec });
    utimensat(inode, "", &Timestamps { last_access, last_modification }, AtFlags::EMPTY_PATH)
}
