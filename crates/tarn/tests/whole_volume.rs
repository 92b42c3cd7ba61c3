//! `fsck`, `export` and `destroy`, through the binary and a real store.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::fs::{AtFlags, Mode, OFlags, linkat, mkdirat, openat};
use rustix::process::{Resource, Rlimit, setrlimit};
use tarn_testbed::{Testbed, VOLUME, run_script, succeed};

#[test]
fn a_volume_is_checked_exported_and_destroyed_without_touching_its_neighbours() {
    let testbed = Testbed::new(env!("CARGO_BIN_EXE_tarn"), &["--latency-ms", "0-2"]);
    let run = |arguments: &[&str]| succeed(testbed.tarn().args(arguments));
    let fails = |arguments: &[&str]| {
        let output = testbed.tarn().args(arguments).stdin(Stdio::null()).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    fs::create_dir_all(testbed.scratch().join("tree/directory")).unwrap();
    fs::write(testbed.scratch().join("tree/directory/file"), "content").unwrap();
    let neighbours = ["0", "/log", "/index"].map(|suffix| format!("{VOLUME}{suffix}"));
    for url in neighbours.iter().map(String::as_str).chain([VOLUME]) {
        run(&["create", url, "--from", "tree"]);
    }

    assert!(run(&["fsck", VOLUME, "--data"]).contains("1 files (7 B), 2 directories"));
    run(&["export", VOLUME, "copy"]);
    assert_eq!(fs::read(testbed.scratch().join("copy/directory/file")).unwrap(), b"content");
    assert!(fails(&["export", VOLUME, "copy"]).contains("copy is not empty"));

    assert!(fails(&["destroy", VOLUME]).contains("--yes"));
    run(&["destroy", VOLUME, "--yes"]);
    assert!(fails(&["fsck", VOLUME]).contains("there is no volume there"));
    for url in &neighbours {
        run(&["fsck", url, "--data"]);
    }
}

fn limited(mut command: Command, resource: Resource, limit: u64) -> Command {
    let limit = Rlimit { current: Some(limit), maximum: Some(limit) };
    // SAFETY: it makes one system call.
    unsafe { command.pre_exec(move || Ok(setrlimit(resource, limit)?)) };
    command
}

fn open(directory: &OwnedFd, name: &str, flags: OFlags) -> File {
    openat(directory, name, flags | OFlags::CLOEXEC, Mode::RWXU).unwrap().into()
}

fn enter(path: &Path) -> OwnedFd {
    File::open(path).unwrap().into()
}

#[test]
fn a_tree_far_deeper_than_any_path_is_imported_checked_and_exported() {
    const DEPTH: usize = 20_000;
    let testbed = Testbed::new(env!("CARGO_BIN_EXE_tarn"), &["--latency-ms", "0-2"]);
    let [tree, copy] = ["tree", "copy"].map(|name| testbed.scratch().join(name));
    fs::create_dir(&tree).unwrap();
    let mut directory = enter(&tree);
    for level in 0..DEPTH {
        write!(open(&directory, "file", OFlags::CREATE | OFlags::WRONLY), "{level}").unwrap();
        mkdirat(&directory, "deeper", Mode::RWXU).unwrap();
        directory = open(&directory, "deeper", OFlags::DIRECTORY).into();
    }
    linkat(enter(&tree), "file", &directory, "file", AtFlags::empty()).unwrap();

    let run = |arguments: &[&str]| {
        limited(testbed.tarn(), Resource::Nofile, 256).args(arguments).output().unwrap()
    };
    let outputs = [
        run(&["create", VOLUME, "--from", "tree"]),
        run(&["fsck", VOLUME, "--data"]),
        run(&["export", VOLUME, "copy"]),
    ];
    let mut found = Vec::new();
    if outputs.iter().all(|output| output.status.success()) {
        directory = enter(&copy);
        for level in 0..=DEPTH {
            found.push(io::read_to_string(open(&directory, "file", OFlags::RDONLY)).unwrap());
            if level < DEPTH {
                directory = open(&directory, "deeper", OFlags::DIRECTORY).into();
            }
        }
    }
    // The testbed's own removal is recursive, and an open descendant slows every `rmdir` down.
    drop(directory);
    run_script(testbed.scratch(), "rm -rf tree copy");
    outputs.iter().for_each(|output| assert!(output.status.success(), "{output:?}"));
    assert!(found.into_iter().eq((0..DEPTH).chain([0]).map(|level| level.to_string())));
}

#[test]
fn an_export_names_the_files_that_do_not_fit_and_copies_the_rest() {
    let testbed = Testbed::with_volume(env!("CARGO_BIN_EXE_tarn"));
    let mount = testbed.mount();
    mount.run("echo first > a; truncate -s 100T huge; mkdir z; ln huge z/too; echo last > z/z");
    mount.unmount();

    // Some filesystems would take such a file, so the limit is set here.
    let mut export = limited(testbed.tarn(), Resource::Fsize, 1 << 30);
    let output = export.args(["export", VOLUME, "copy"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    insta::assert_snapshot!(String::from_utf8([output.stdout, output.stderr].concat()).unwrap(), @r"
    Left out: copy/huge: File too large (os error 27)
    Left out: copy/z/too: File too large (os error 27)
    Error: cannot export s3://bucket/volume: copy could not take all of it
    Hint: The rest is there. Export again to a filesystem with more room or higher limits.
    ");
    let copied = run_script(&testbed.scratch().join("copy"), "find . | sort; cat a z/z");
    assert_eq!(copied, ".\n./a\n./z\n./z/z\nfirst\nlast");
}
