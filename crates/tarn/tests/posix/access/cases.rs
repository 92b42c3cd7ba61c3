//! The calls, and the scenes in which each is tried.

use std::fmt::Debug;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{chown, fchown, lchown, symlink};
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::Command;
use std::rc::Rc;

use rustix::fs::{
    self as sys, Access, AtFlags, CWD, FallocateFlags, FileType, Mode, OFlags, RenameFlags,
    Timespec, Timestamps, UTIME_NOW, UTIME_OMIT, XattrFlags, inotify,
};
use rustix::process::{chdir, fchdir, umask};

use super::callers::{GROUP, OTHER_GROUP, OWNER, STRANGER, THIRD_PARTY};
use super::scene::Kind::{Directory, Empty, Fifo, Link, Program, Socket};
use super::scene::{CHOSEN_TIME, Node, VALUE, attribute_names, node};

/// A call's name, and its code, which is given the case's inherited descriptor.
pub(super) type Call = (String, Rc<dyn Fn(Option<&File>) -> io::Result<String>>);

/// Calls that are made one after another, in a directory that holds `scene`.
pub(super) struct Case {
    pub(super) scene: Vec<Node>,
    /// What root opens for the caller, before it gives up being root.
    pub(super) inherited: Option<(&'static str, OFlags)>,
    pub(super) calls: Vec<Call>,
}

/// A call that is named by its own text, and by the values in brackets.
macro_rules! call {
    ($([$($shown:expr),*])? |$file:ident| $call:expr) => {
        named(format!("{} {:?}", stringify!($call), [$($(format!("{:?}", $shown)),*)?] as [String; _]),
            move |$file| { let $file = $file.unwrap(); $call })
    };
    ([$($shown:expr),*] $call:expr) => {
        named(format!("{} {:?}", stringify!($call), [$(format!("{:?}", $shown)),*]), move |_| $call)
    };
    ($call:expr) => { named(stringify!($call).to_owned(), move |_| $call) };
}

fn named<T: Debug, E: Into<io::Error>>(
    name: String,
    call: impl Fn(Option<&File>) -> Result<T, E> + 'static,
) -> Call {
    (name, Rc::new(move |file| call(file).map(|it| format!("{it:?}")).map_err(Into::into)))
}

/// One case, for calls that change nothing or do not get in each other's way.
fn together(scene: &[Node], calls: &[Call]) -> Case {
    Case { scene: scene.to_vec(), inherited: None, calls: calls.to_vec() }
}

/// A fresh scene for each call.
fn apart(scene: &[Node], calls: &[Call]) -> Vec<Case> {
    calls.chunks(1).map(|call| together(scene, call)).collect()
}

/// Each class has each right alone under one of these, and one has less than a later class.
const MODES: [u32; 8] = [0o000, 0o124, 0o241, 0o412, 0o356, 0o635, 0o563, 0o077];
const SET_ID_MODES: [u32; 5] = [0o4755, 0o2755, 0o2644, 0o6777, 0o2666];

pub(super) fn all() -> Vec<Case> {
    all_but_moves().into_iter().chain(moving()).collect()
}

pub(super) fn all_but_moves() -> Vec<Case> {
    let groups =
        [opening, searching, naming, linking, owning, timing, writing, attributes, inheriting];
    groups.into_iter().flat_map(|group: fn() -> Vec<Case>| group()).collect()
}

/// Cases that several callers can take turns at.
pub(super) fn looking() -> Vec<Case> {
    let calls = [
        call!(stat("d/it")),
        call!(list("d")),
        call!(open("d/it", OFlags::RDONLY)),
        call!(open("d/it", OFlags::WRONLY)),
        call!(sys::access("d/it", Access::READ_OK)),
        call!(visit(|| chdir("d"))),
        call!(sys::mkdir("d/new", mode(0)).and_then(|()| sys::rmdir("d/new"))),
    ];
    let scenes = MODES.map(|bits| [(bits, 0o666), (0o777, bits)]).into_iter().flatten();
    let case = |(outer, inner)| {
        together(&[node("d", Directory, outer), node("d/it", Empty, inner)], &calls)
    };
    scenes.map(case).collect()
}

fn open(path: &str, flags: OFlags) -> rustix::io::Result<()> {
    sys::open(path, flags | OFlags::NONBLOCK, mode(0o6775)).map(drop)
}

fn mode(bits: u32) -> Mode {
    Mode::from_raw_mode(bits)
}

fn list(path: &str) -> io::Result<usize> {
    fs::read_dir(path)?.try_fold(0, |count, entry| entry.map(|_| count + 1))
}

fn stat(path: &str) -> rustix::io::Result<()> {
    sys::stat(path).map(drop)
}

fn watch(path: &str) -> rustix::io::Result<i32> {
    let watcher = inotify::init(inotify::CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(watcher, path, inotify::WatchFlags::MODIFY)
}

fn truncate(path: &str) -> io::Result<()> {
    let path = std::ffi::CString::new(path)?;
    // SAFETY: `path` outlives the call.
    match unsafe { libc::truncate(path.as_ptr(), 5) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Enters a directory, and comes back.
fn visit(enter: impl FnOnce() -> rustix::io::Result<()>) -> rustix::io::Result<()> {
    let here = sys::open(".", OFlags::PATH, Mode::empty()).unwrap();
    enter().inspect(|()| fchdir(here).unwrap())
}

fn opening() -> Vec<Case> {
    let mut calls = vec![call!(visit(|| chdir("it"))), call!(list("it"))];
    for flags in [
        OFlags::RDONLY,
        OFlags::WRONLY,
        OFlags::RDWR,
        OFlags::ACCMODE,
        OFlags::WRONLY | OFlags::APPEND,
        OFlags::WRONLY | OFlags::CREATE,
        OFlags::RDONLY | OFlags::CREATE | OFlags::EXCL,
        OFlags::RDONLY | OFlags::NOATIME,
        OFlags::PATH,
    ] {
        calls.push(call!([flags] open("it", flags)));
    }
    let (read, write, execute) = (Access::READ_OK, Access::WRITE_OK, Access::EXEC_OK);
    for rights in [Access::EXISTS, read, write, execute, read | write, write | execute] {
        for ids in [AtFlags::empty(), AtFlags::EACCESS] {
            calls.push(call!([rights, ids] sys::accessat(CWD, "it", rights, ids)));
        }
    }
    calls.push(call!(Command::new("./it").status()));
    calls.push(call!(UnixStream::connect("it").map(drop)));
    let mut cases = Vec::new();
    for bits in MODES.into_iter().chain([0o666]) {
        for kind in [Program, Directory, Fifo, Socket] {
            cases.push(together(&[node("it", kind, bits)], &calls));
        }
    }
    for kind in [Program, Directory] {
        cases.push(together(&[node("it", kind, 0o750).owned_by(0, 0)], &calls));
        cases.push(together(&[node("target", kind, 0o750), node("it", Link("target"), 0)], &calls));
    }
    // Closing an inotify descriptor that has had a watch is slow, so there are few of these.
    for (kind, bits) in [(Empty, 0o241), (Directory, 0o412), (Directory, 0o134)] {
        cases.push(together(&[node("it", kind, bits)], &[call!(watch("it"))]));
    }
    cases
}

/// Root has just used all these names, so whatever can be cached about them is.
fn searching() -> Vec<Case> {
    let mut calls = vec![
        call!(sys::readlink("d/link", [])),
        call!(list("d/inner")),
        call!(visit(|| chdir("d/inner"))),
        call!(sys::statfs("d/file").map(drop)),
        call!(sys::listxattr("d/file", &mut [0_u8; 256]).map(drop)),
    ];
    for path in ["d/file", "d/absent", "d/inner/file", "d/.", "d/..", "d/", "d/file/x", "link"] {
        calls.push(call!([path] stat(path)));
        calls.push(call!([path] open(path, OFlags::PATH)));
        calls.push(call!([path] open(path, OFlags::RDONLY)));
        calls.push(call!([path] sys::access(path, Access::EXISTS)));
    }
    // A listing may bring the entries' attributes, which must not then be had without the right.
    calls.extend([
        call!(list("d")),
        call!(stat("d/file")),
        call!(sys::mkdir("d/inner/new", mode(0))),
    ]);
    let scene = |bits| {
        [
            node("d", Directory, bits),
            node("d/file", Empty, 0o666),
            node("d/link", Link("file"), 0),
            node("d/inner", Directory, 0o777),
            node("d/inner/file", Empty, 0o666),
            node("link", Link("d/file"), 0),
        ]
    };
    MODES.into_iter().map(|bits| together(&scene(bits), &calls)).collect()
}

fn naming() -> Vec<Case> {
    let mut creations = vec![
        call!(open("d/file", OFlags::WRONLY | OFlags::CREATE)),
        call!(sys::open("d/closed", OFlags::RDWR | OFlags::CREATE, mode(0)).map(drop)),
        call!(sys::mkdir("d/directory", mode(0o7775))),
        call!(symlink("target", "d/link")),
        call!(UnixListener::bind("d/socket").map(drop)),
        call!(sys::mkdir("d/old", mode(0o777))),
        call!(open("d/old", OFlags::WRONLY | OFlags::CREATE)),
        call!(open("d/old", OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)),
        call!(sys::unlink("d/absent")),
        call!(sys::rmdir("d/old")),
    ];
    for (path, kind, device) in [
        ("d/regular", FileType::RegularFile, 0),
        ("d/fifo", FileType::Fifo, 0),
        ("d/character", FileType::CharacterDevice, sys::makedev(1, 3)),
        ("d/whiteout", FileType::CharacterDevice, 0),
        ("d/block", FileType::BlockDevice, sys::makedev(7, 0)),
    ] {
        creations.push(call!([path] sys::mknodat(CWD, path, kind, mode(0o6775), device)));
    }
    creations.push(call!({
        let old = umask(mode(0o077));
        let made = open("d/private", OFlags::WRONLY | OFlags::CREATE);
        umask(old);
        made
    }));
    let removals = [
        call!(sys::unlink("d/file")),
        call!(sys::unlink("d/directory")),
        call!(sys::rmdir("d/directory")),
        call!(sys::rmdir("d/full")),
        call!(sys::rename("d/renamed", "d/renamed")),
        call!(sys::rename("d/renamed", "d/new")),
    ];
    let mut cases = Vec::new();
    for bits in [0o356, 0o635, 0o563, 0o1777, 0o2777, 0o3770] {
        let old = node("d/old", Empty, 0o666).owned_by(THIRD_PARTY, GROUP);
        cases.push(together(&[node("d", Directory, bits), old], &creations));
    }
    for (bits, keeper, user) in [
        (0o356, OWNER, OWNER),
        (0o635, OWNER, OWNER),
        (0o563, OWNER, OWNER),
        (0o1777, OWNER, THIRD_PARTY),
        (0o1777, THIRD_PARTY, OWNER),
        (0o1777, 0, STRANGER),
        (0o1770, THIRD_PARTY, 0),
    ] {
        let entry = |path, kind| node(path, kind, 0).owned_by(user, GROUP);
        let scene = [
            node("d", Directory, bits).owned_by(keeper, GROUP),
            entry("d/file", Empty),
            entry("d/renamed", Empty),
            entry("d/directory", Directory),
            entry("d/full", Directory),
            entry("d/full/file", Empty),
        ];
        cases.push(together(&scene, &removals));
    }
    cases
}

/// Renames between two directories. A directory that changes parent must itself be writable.
pub(super) fn moving() -> Vec<Case> {
    let rename = |from, to, flags| sys::renameat_with(CWD, from, CWD, to, flags);
    let calls = [
        call!(rename("a/it", "b/it", RenameFlags::NOREPLACE)),
        call!(rename("a/it", "b/it", RenameFlags::EXCHANGE)),
        call!(rename("a/it", "b/it", RenameFlags::empty())),
        call!(sys::rename("a/other", "b/new")),
    ];
    let mut cases = Vec::new();
    for (from, to, kind, moved, replaced) in [
        (0o777, 0o777, Directory, 0o750, 0o777),
        (0o777, 0o777, Directory, 0o777, 0o570),
        (0o777, 0o777, Directory, 0o222, 0o222),
        (0o777, 0o777, Empty, 0, 0),
        (0o775, 0o777, Empty, 0, 0),
        (0o777, 0o757, Empty, 0, 0),
        (0o777, 0o766, Directory, 0o777, 0o777),
        (0o1777, 0o777, Empty, 0o666, 0o666),
        (0o777, 0o1777, Empty, 0o666, 0o666),
        (0o1777, 0o3777, Directory, 0o777, 0o777),
    ] {
        let scene = [
            node("a", Directory, from).owned_by(THIRD_PARTY, GROUP),
            node("b", Directory, to).owned_by(THIRD_PARTY, GROUP),
            node("a/it", kind, moved),
            node("a/other", kind, moved),
            node("b/it", kind, replaced).owned_by(STRANGER, GROUP),
        ];
        cases.push(together(&scene, &calls));
    }
    cases
}

/// With `fs.protected_hardlinks`, only its owner may link a file that is not plain and writable.
fn linking() -> Vec<Case> {
    let calls = [call!(sys::link("it", "open/new")), call!(sys::link("it", "guarded/new"))];
    let files = [0o600, 0o660, 0o624, 0o666, 0o4666, 0o2666, 0o2676].map(|bits| (Empty, bits));
    let others = [(Fifo, 0o666), (Link("target"), 0), (Directory, 0o777)];
    let case = |(kind, bits)| {
        let [open, guarded] = [node("open", Directory, 0o777), node("guarded", Directory, 0o570)];
        together(&[node("it", kind, bits), open, guarded], &calls)
    };
    files.into_iter().chain(others).map(case).collect()
}

fn owning() -> Vec<Case> {
    let mut cases = Vec::new();
    let changes =
        [0o600, 0o644, 0o2755, 0o7777].map(|bits| call!([bits] sys::chmod("it", mode(bits))));
    for kind in [Empty, Directory] {
        cases.extend(apart(&[node("it", kind, 0o644)], &changes));
    }
    // These look like what the kernel itself asks for before a write.
    for (from, to) in [(0o4777, 0o777), (0o6777, 0o777), (0o2777, 0o777)] {
        cases.push(together(&[node("it", Empty, from)], &[call!([to] sys::chmod("it", mode(to)))]));
    }
    let changes = changes_of_owner();
    for (kind, bits) in [(Empty, 0o666), (Directory, 0o6777)] {
        cases.extend(apart(&[node("it", kind, bits)], &changes));
    }
    cases.push(together(&[node("it", Link("target"), 0)], &changes));
    let capable = node("it", Empty, 0o755).with_attributes(&["security.capability"]);
    cases.push(together(&[capable], &changes));
    for (kind, bits) in [(Empty, 0o644), (Directory, 0o6755)] {
        cases.push(together(&[node("it", kind, bits)], &[call!(chown("it", None, None))]));
    }
    cases
}

fn changes_of_owner() -> [Call; 5] {
    [
        (Some(OWNER), None),
        (Some(STRANGER), None),
        (None, Some(GROUP)),
        (None, Some(OTHER_GROUP)),
        (Some(OWNER), Some(OWNER)),
    ]
    .map(|(user, group)| call!([user, group] lchown("it", user, group)))
}

/// A change of owner clears set-id bits, and so needs the right to change the mode as well.
pub(super) fn owning_set_id_files() -> Vec<Case> {
    let scene = [node("it", Empty, 0o6755)];
    let by_descriptor = together(&scene, &[call!(|file| fchown(file, None, Some(OTHER_GROUP)))]);
    let mut cases = apart(&scene, &changes_of_owner());
    cases.push(Case { inherited: Some(("it", OFlags::RDONLY)), ..by_descriptor });
    cases
}

/// If the group may not execute a file, only a member's changes leave its set-group-id bit.
pub(super) fn changing_inert_set_group_id_files() -> Vec<Case> {
    let scene = [node("it", Program, 0o2666)];
    apart(&scene, &changes_of_owner())
        .into_iter()
        .chain(apart(&scene, &changes_of_content()))
        .collect()
}

/// A `chown` that names no owner still clears set-id bits, if its caller may change the mode.
pub(super) fn changing_no_owner() -> Vec<Case> {
    let calls = [call!(chown("it", None, None))];
    let mut cases = Vec::new();
    for bits in SET_ID_MODES {
        let scene = [node("it", Empty, bits)];
        cases.push(together(&scene, &calls));
        cases.push(together(&[scene[0].owned_by(0, 0)], &calls));
        let by_descriptor = together(&scene, &[call!(|file| fchown(file, None, None))]);
        cases.push(Case { inherited: Some(("it", OFlags::RDONLY)), ..by_descriptor });
    }
    cases
}

fn times(access: i64, modification: i64) -> Timestamps {
    let time = |tv_nsec| Timespec { tv_sec: CHOSEN_TIME, tv_nsec };
    Timestamps { last_access: time(access), last_modification: time(modification) }
}

/// Whoever may write can set both times to the present. Anything else is for the owner.
fn timing() -> Vec<Case> {
    let (now, omit) = (UTIME_NOW, UTIME_OMIT);
    let calls =
        [(omit, omit), (now, now), (now, omit), (omit, now), (0, now), (0, omit), (now, 0), (0, 0)]
            .map(|(access, modification)| times(access, modification))
            .map(|to| call!([to] sys::utimensat(CWD, "it", &to, AtFlags::SYMLINK_NOFOLLOW)));
    let scenes =
        [(Empty, 0o464), (Empty, 0o6446), (Directory, 0o575), (Fifo, 0o662), (Link("target"), 0)];
    scenes.into_iter().map(|(kind, bits)| together(&[node("it", kind, bits)], &calls)).collect()
}

fn changes_of_content() -> [Call; 6] {
    let writable = || File::options().write(true).open("it");
    [
        call!(truncate("it")),
        call!(open("it", OFlags::WRONLY | OFlags::TRUNC)),
        call!(open("it", OFlags::RDONLY | OFlags::TRUNC)),
        call!(writable().and_then(|mut file| file.write(b"new"))),
        call!(writable().and_then(|file| file.set_len(1))),
        call!(writable().and_then(|file| Ok(sys::fallocate(
            file,
            FallocateFlags::empty(),
            0,
            99
        )?))),
    ]
}

fn writing() -> Vec<Case> {
    let calls = changes_of_content();
    let mut cases = Vec::new();
    for bits in [0o246, 0o6777, 0o2676, 0o4755] {
        cases.extend(apart(&[node("it", Program, bits)], &calls));
    }
    let capable = node("it", Program, 0o775).with_attributes(&["security.capability"]);
    cases.extend(apart(&[capable], &calls));
    cases
}

fn attributes() -> Vec<Case> {
    const ALL: &[&str] = &["user.old", "trusted.old", "security.old", "security.capability"];
    let mut calls = Vec::new();
    for name in ["user.new", "trusted.new", "security.new", "security.capability"] {
        calls.push(call!([name] sys::lgetxattr("it", name, &mut [0; 64])));
        calls.push(call!([name] sys::lsetxattr("it", name, &VALUE, XattrFlags::empty())));
    }
    for name in ALL.iter().copied() {
        calls.push(call!([name] sys::lgetxattr("it", name, &mut [0; 64])));
        calls.push(call!([name] sys::lsetxattr("it", name, &VALUE, XattrFlags::CREATE)));
        calls.push(call!([name] sys::lremovexattr("it", name)));
    }
    let scenes = [
        node("it", Empty, 0o241).with_attributes(ALL),
        node("it", Empty, 0o412).with_attributes(ALL),
        node("it", Empty, 0o124).with_attributes(ALL),
        node("it", Directory, 0o775).with_attributes(ALL),
        node("it", Directory, 0o1777).with_attributes(ALL),
        node("it", Fifo, 0o666).with_attributes(&ALL[1..3]),
        node("it", Link("target"), 0).with_attributes(&ALL[1..3]),
    ];
    let mut cases: Vec<_> = scenes.into_iter().map(|it| together(&[it], &calls)).collect();
    let closed = node("it", Empty, 0).with_attributes(&["user.old", "security.old"]);
    cases.push(together(&[closed], &[call!(list_attributes("it"))]));
    cases
}

/// Only the machine's administrator is shown even the names of `trusted.` attributes.
pub(super) fn listing_trusted_attributes() -> Vec<Case> {
    let file = node("it", Empty, 0o644).with_attributes(&["user.old", "trusted.old"]);
    vec![together(&[file], &[call!(list_attributes("it"))])]
}

fn list_attributes(path: &str) -> rustix::io::Result<String> {
    let mut list = [0; 256];
    sys::llistxattr(path, &mut list).map(|length| attribute_names(&list[..length]))
}

/// A descriptor keeps the rights with which it was opened, and gives no others.
fn inheriting() -> Vec<Case> {
    let reopen = |file: &File, flags| open(&format!("/proc/self/fd/{}", file.as_raw_fd()), flags);
    let changes = [
        call!(|file| rustix::io::pwrite(file, b"new", 0)),
        call!(|file| sys::ftruncate(file, 5)),
        call!(|file| sys::fallocate(file, FallocateFlags::empty(), 0, 99)),
    ];
    let on_files = [
        call!(|file| sys::fstat(file).map(drop)),
        call!(|file| rustix::io::pread(file, &mut [0; 4], 0)),
        call!(|file| sys::fsync(file)),
        call!(|file| sys::flock(file, sys::FlockOperation::LockExclusive)),
        call!(|file| reopen(file, OFlags::RDONLY)),
        call!(|file| reopen(file, OFlags::WRONLY)),
        call!(|file| sys::fsetxattr(file, "user.new", &VALUE, XattrFlags::empty())),
        call!(|file| sys::futimens(file, &times(UTIME_NOW, UTIME_NOW))),
        call!(|file| sys::futimens(file, &times(0, 0))),
        call!(|file| fchown(file, None, Some(OTHER_GROUP))),
        call!(|file| sys::fchmod(file, mode(0o2750))),
    ];
    let on_directories = [
        call!(|file| sys::RawDir::new(file, &mut [std::mem::MaybeUninit::uninit(); 512])
            .next()
            .transpose()
            .map(|entry| entry.is_some())),
        call!(|file| visit(|| fchdir(file))),
        call!(|file| sys::statat(file, "file", AtFlags::empty()).map(drop)),
        call!(|file| sys::statat(file, "..", AtFlags::empty()).map(drop)),
        call!(|file| sys::openat(file, "file", OFlags::RDONLY, mode(0)).map(drop)),
        call!(|file| sys::mkdirat(file, "new", mode(0o777))),
        call!(|file| sys::unlinkat(file, "file", AtFlags::empty())),
    ];
    let hidden = node("d", Directory, 0);
    let mut cases = Vec::new();
    for flags in [OFlags::RDWR, OFlags::RDONLY, OFlags::PATH] {
        for bits in [0, 0o462] {
            let case = together(
                &[hidden, node("d/it", Program, bits)],
                &[&changes[..], &on_files].concat(),
            );
            cases.push(Case { inherited: Some(("d/it", flags)), ..case });
        }
    }
    for change in changes.chunks(1) {
        let case = together(&[node("it", Program, 0o6555)], change);
        cases.push(Case { inherited: Some(("it", OFlags::RDWR)), ..case });
    }
    for bits in [0, 0o356, 0o617] {
        let scene = [hidden, node("d/it", Directory, bits), node("d/it/file", Empty, 0o666)];
        let case = together(&scene, &on_directories);
        cases.push(Case { inherited: Some(("d/it", OFlags::RDONLY)), ..case });
    }
    cases
}
