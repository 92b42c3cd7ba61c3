//! Import and export.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{CWD, FileType, Mode, mknodat};
use tarn_format::{Attributes, Entry, Head, Ino, ObjectId, Part};
use tarn_volume::{Depth, Problem, VolumeError, fsck};
use tempfile::TempDir;

use crate::fixture::{Fixture, OWNER};

/// All that a copy should preserve, for each path.
fn describe(root: &Path, path: &Path, into: &mut BTreeMap<PathBuf, (String, Vec<u8>)>) {
    let it = fs::symlink_metadata(path).unwrap();
    let mut xattrs: Vec<_> =
        xattr::list(path).unwrap().map(|name| (xattr::get(path, &name).unwrap(), name)).collect();
    xattrs.sort();
    let links = if it.is_dir() { 0 } else { it.nlink() };
    let facts = (it.mode(), it.uid(), it.gid(), links, it.mtime(), it.mtime_nsec());
    let facts = format!("{facts:?} {:?} {xattrs:?}", fs::read_link(path).ok());
    let content = if it.is_file() { fs::read(path).unwrap() } else { Vec::new() };
    into.insert(path.strip_prefix(root).unwrap().to_owned(), (facts, content));
    if it.is_dir() {
        fs::read_dir(path).unwrap().for_each(|entry| describe(root, &entry.unwrap().path(), into));
    }
}

#[tokio::test]
async fn a_tree_with_everything_in_it_comes_back_the_same() {
    let (fixture, tree) = (Fixture::empty(), TempDir::new().unwrap());
    let at = |name: &str| tree.path().join(name);
    fs::create_dir_all(at("a/b/empty")).unwrap();
    (0..3000).for_each(|number| fs::write(at(&format!("a/{number}")), "x".repeat(number)).unwrap());
    let noise = std::iter::repeat_with(|| fixture.host.random().to_le_bytes()).flatten();
    fs::write(at("large"), noise.take((20 << 20) + 17).collect::<Vec<_>>()).unwrap();
    let sparse = File::create(at("sparse")).unwrap();
    sparse.write_all_at(b"middle", 5 << 20).unwrap();
    sparse.set_len(30 << 20).unwrap();
    sparse.set_modified(UNIX_EPOCH - Duration::new(86_400, 123_456_789)).unwrap();
    fs::hard_link(at("a/7"), at("a/b/seven")).unwrap();
    symlink("/nowhere", at("dangling")).unwrap();
    fs::write(tree.path().join(OsStr::from_bytes(b"not \xff unicode\n")), "odd").unwrap();
    mknodat(CWD, at("fifo"), FileType::Fifo, Mode::RWXU, 0).unwrap();
    UnixListener::bind(at("socket")).unwrap();
    // Not every file system that holds temporary files has extended attributes.
    let _ = xattr::set(at("a/8"), "user.colour", b"blue").and(xattr::set(at("a"), "user.a", b""));
    fs::set_permissions(at("a/9"), Permissions::from_mode(0o4511)).unwrap();

    fixture.create(Some(tree.path())).await.unwrap();
    let report = fsck(fixture.host.clone(), fixture.store.clone(), Depth::Data).await.unwrap();
    assert_eq!((report.problems, report.leaks), (vec![], vec![]));
    assert_eq!((report.directories, report.files), (4, 3006));
    assert_eq!(report.live_bytes, fixture.head().manifest.totals.live_bytes);

    let (copy, exported) = fixture.export().await;
    assert_eq!((exported.problems, exported.progress.bytes_done), (vec![], report.file_bytes));
    let (mut before, mut after) = Default::default();
    describe(tree.path(), tree.path(), &mut before);
    describe(copy.path(), copy.path(), &mut after);
    assert!(before.keys().eq(after.keys()));
    for ((path, before), after) in before.iter().zip(after.values()) {
        assert!(before == after, "{path:?} was {} and is {}", before.0, after.0);
    }
    let blocks = |root: &TempDir| fs::metadata(root.path().join("sparse")).unwrap().blocks();
    assert!(blocks(&copy) <= blocks(&tree));
}

#[tokio::test]
async fn a_subtree_is_one_range_of_inodes_with_its_own_files_first() {
    let (fixture, tree) = (Fixture::empty(), TempDir::new().unwrap());
    for path in ["a/b/x", "a/z", "c/y", "m"].map(|name| tree.path().join(name)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "").unwrap();
    }
    fixture.create(Some(tree.path())).await.unwrap();
    let names = [(1, "m"), (1, "a"), (3, "z"), (3, "b"), (5, "x"), (1, "c"), (7, "y")];
    for ((parent, name), ino) in names.into_iter().zip(2..) {
        let entry: Entry = fixture.value(Ino(parent), Part::Entry(name.as_bytes())).await;
        assert_eq!(entry.ino, Ino(ino));
    }
}

#[tokio::test]
async fn creating_twice_is_refused_and_changes_nothing() {
    let fixture = Fixture::empty();
    fixture.create(None).await.unwrap();
    let root: Attributes = fixture.value(Ino::ROOT, Part::Attributes).await;
    assert_eq!((root.uid, root.gid, root.links), (OWNER.uid, OWNER.gid, 2));
    let before = fixture.backend.memory.snapshot();
    assert!(matches!(fixture.create(None).await, Err(VolumeError::Exists)));
    assert_eq!(fixture.backend.memory.snapshot(), before);
}

#[tokio::test]
async fn an_import_that_was_killed_can_be_repeated_and_its_objects_are_leaks() {
    let fixture = Fixture::sample().await;
    fixture.store.delete(&[Head::KEY.into()]).await.unwrap();
    let left = fixture.keys();
    fixture.create(None).await.unwrap();
    let report = fsck(fixture.host.clone(), fixture.store.clone(), Depth::Data).await.unwrap();
    let leaks: Vec<_> = report.leaks.iter().map(|(object, _)| object.to_string()).collect();
    assert_eq!((report.problems, leaks), (vec![], left));
}

#[tokio::test]
async fn an_export_leaves_out_what_is_lost_and_says_so() {
    let fixture = Fixture::sample().await;
    let pack = fixture.keys().pop().unwrap();
    fixture.store.delete(std::slice::from_ref(&pack)).await.unwrap();
    let (copy, exported) = fixture.export().await;
    assert_eq!(exported.problems, [Problem::Missing(ObjectId::parse(&pack).unwrap())]);
    assert_eq!(exported.lost, [copy.path().join("file")]);
    assert!(!copy.path().join("file").exists() && copy.path().join("outer/inner").exists());
}

#[tokio::test]
async fn a_file_that_changes_during_an_import_is_not_copied_torn() {
    let (fixture, tree) = (Fixture::empty(), TempDir::new().unwrap());
    let path = tree.path().join("file");
    fs::write(&path, "short").unwrap();
    let changed = || fs::metadata(&path).map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
    let rewrite = |_| {
        let before = changed();
        while changed() == before {
            fs::write(&path, "much longer").unwrap();
        }
    };
    let (host, store) = (fixture.host.clone(), fixture.store.clone());
    let created =
        tarn_volume::create(host, store, Some(tree.path()), OWNER, Default::default(), &rewrite)
            .await;
    assert!(matches!(created, Err(VolumeError::SourceChanged(_))));
    assert_eq!(fixture.get(Head::KEY), "creating 1");
}

#[tokio::test]
async fn an_import_fails_for_a_change_to_what_it_has_no_bytes_to_read_of() {
    let changes: [fn(&std::path::Path); 3] = [
        |tree| fs::write(tree.join("directory/empty"), "written").unwrap(),
        |tree| fs::write(tree.join("directory/new"), "").unwrap(),
        |tree| _ = fs::rename(tree.join("directory/empty"), tree.join("moved")),
    ];
    for change in changes {
        let (fixture, tree) = (Fixture::empty(), TempDir::new().unwrap());
        fs::create_dir(tree.path().join("directory")).unwrap();
        fs::write(tree.path().join("directory/empty"), "").unwrap();
        let (host, store) = (fixture.host.clone(), fixture.store.clone());
        let (source, meddle) = (Some(tree.path()), |_| change(tree.path()));
        let created =
            tarn_volume::create(host, store, source, OWNER, Default::default(), &meddle).await;
        assert!(matches!(created, Err(VolumeError::SourceChanged(_))), "{created:?}");
    }
}

#[tokio::test]
async fn a_link_that_replaces_a_directory_does_not_lead_an_import_out_of_its_tree() {
    let (fixture, scratch) = (Fixture::empty(), TempDir::new().unwrap());
    let at = |name: &str| scratch.path().join(name);
    fs::create_dir_all(at("tree/directory")).unwrap();
    fs::create_dir(at("private")).unwrap();
    // The clock for these times is coarse, so an attacker can match it.
    let changed = |name| fs::metadata(at(name)).map(|it| (it.ctime(), it.ctime_nsec())).ok();
    let files = [("tree/directory/file", "public"), ("private/file", "secret")];
    while changed(files[0].0).is_none_or(|time| Some(time) != changed(files[1].0)) {
        files.iter().for_each(|(name, _)| _ = fs::remove_file(at(name)));
        files.iter().for_each(|(name, text)| fs::write(at(name), text).unwrap());
    }
    let swap = |_| {
        if fs::rename(at("tree/directory"), at("moved")).is_ok() {
            symlink(at("private"), at("tree/directory")).unwrap();
        }
    };
    let (host, store) = (fixture.host.clone(), fixture.store.clone());
    let created =
        tarn_volume::create(host, store, Some(&at("tree")), OWNER, Default::default(), &swap).await;
    assert!(matches!(created, Err(VolumeError::SourceChanged(_))), "{created:?}");
}

#[tokio::test]
async fn a_file_has_no_name_in_an_export_until_it_is_whole() {
    let (fixture, target) = (Fixture::sample().await, TempDir::new().unwrap());
    let file = target.path().join("file");
    let check = |_| assert!(!file.exists(), "an export that is killed now would leave it");
    let (host, store) = (fixture.host.clone(), fixture.store.clone());
    tarn_volume::export(host, store, target.path(), &check).await.unwrap();
    assert_eq!(fs::read_to_string(&file).unwrap(), "imported");
}

#[tokio::test]
async fn an_export_replaces_no_file_that_has_one_of_its_names() {
    let (fixture, target) = (Fixture::sample().await, TempDir::new().unwrap());
    let file = target.path().join("file");
    let intrude = |_| fs::write(&file, "theirs").unwrap();
    let (host, store) = (fixture.host.clone(), fixture.store.clone());
    let exported = tarn_volume::export(host, store, target.path(), &intrude).await.unwrap();
    assert_eq!(fs::read_to_string(&file).unwrap(), "theirs");
    assert_eq!(Vec::from_iter(exported.refused.into_iter().map(|(path, _)| path)), [file]);
}

#[tokio::test]
async fn an_export_reports_a_file_whose_close_fails() {
    let (fixture, target) = (Fixture::sample().await, TempDir::new().unwrap());
    let sabotage = |_| {
        for entry in fs::read_dir("/proc/self/fd").unwrap().flatten() {
            let path = fs::read_link(entry.path()).unwrap_or_default();
            if path.starts_with(target.path().canonicalize().unwrap()) && path.is_file() {
                fail_close(entry.file_name().to_str().unwrap().parse().unwrap());
            }
        }
    };
    let (host, store) = (fixture.host.clone(), fixture.store.clone());
    let exported = tarn_volume::export(host, store, target.path(), &sabotage).await.unwrap();
    let file = target.path().join("file");
    assert!(!file.exists());
    assert_eq!(Vec::from_iter(exported.refused.into_iter().map(|(path, _)| path)), [file]);
}

/// Makes this thread's closes of `descriptor` fail, as they do on a share that is full.
fn fail_close(descriptor: u32) {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, seccomp_data, sock_filter};
    let step = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut filter = [
        step(BPF_LD | BPF_W | BPF_ABS, std::mem::offset_of!(seccomp_data, nr) as u32, 0),
        step(BPF_JMP | BPF_JEQ, libc::SYS_close as u32, 3),
        step(BPF_LD | BPF_W | BPF_ABS, std::mem::offset_of!(seccomp_data, args) as u32, 0),
        step(BPF_JMP | BPF_JEQ, descriptor, 1),
        step(BPF_RET, libc::SECCOMP_RET_ERRNO | libc::EDQUOT as u32, 0),
        step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ];
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: the kernel only reads the program, which outlives the call.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
        assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program), 0);
    }
}

#[tokio::test]
async fn a_tree_whose_metadata_outgrows_an_exports_memory_comes_back_the_same() {
    let (fixture, tree) = (Fixture::empty(), TempDir::new().unwrap());
    for number in 0..25_000 {
        let directory = tree.path().join(format!("{}/{}", number % 7, number % 100));
        fs::create_dir_all(&directory).unwrap();
        symlink(format!("{number:04000}"), directory.join(number.to_string())).unwrap();
    }
    fixture.create(Some(tree.path())).await.unwrap();
    let (copy, exported) = fixture.export().await;
    let (mut before, mut after) = (BTreeMap::new(), BTreeMap::new());
    describe(tree.path(), tree.path(), &mut before);
    describe(copy.path(), copy.path(), &mut after);
    assert!(before == after);
    assert_eq!(exported.progress.inodes, before.len() as u64);
}
