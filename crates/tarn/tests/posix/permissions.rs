//! Modes and owners that are set on one mount, and enforced on another.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use rustix::fs::{AtFlags, Mode, OFlags, Uid, XattrFlags, chownat, getxattr, openat, setxattr};
use rustix::io::Errno;
use rustix::thread::{
    CapabilitySet, CapabilitySets, set_capabilities, set_keep_capabilities, set_thread_uid,
};
use tarn_testbed::{Mount, without_tracing};

use crate::testbed;

/// Runs `command` as `user`, whose own group has the same number and who is also in group 500.
fn as_user(mount: &Mount, user: u32, command: &str) -> String {
    let become_user = format!("setpriv --reuid {user} --regid {user} --groups 500");
    mount.run(&format!("{become_user} sh -c '{command}' 2>&1 | sed 's/.*: //' || true"))
}

#[test]
fn a_change_of_mode_or_owner_binds_every_mount() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    here.run("mkdir directory; echo secret > directory/file");
    for (change, expected) in [
        ("chmod 644 file", "secret"),
        ("chmod 640 file", "Permission denied"),
        ("chgrp 500 file", "secret"),
        ("chmod 700 .", "Permission denied"),
        ("chown 1001 .", "secret"),
    ] {
        here.run(&format!("cd directory; {change}"));
        assert_eq!(as_user(&there, 1001, "cat directory/file"), expected, "after {change}");
    }
}

#[test]
fn so_does_one_to_a_file_that_is_being_written() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let written = File::create(there.join("file")).unwrap();
    race_modes_against(|| written.write_all_at(b"x", 0).unwrap(), [&here, &there], "file", "file");
}

#[test]
fn so_does_one_to_a_directory_in_which_names_are_being_made() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    there.run("mkdir directory; touch directory/file");
    let name = there.join("directory/name");
    let bustle = || fs::create_dir(&name).and_then(|()| fs::remove_dir(&name)).unwrap();
    race_modes_against(bustle, [&here, &there], "directory", "directory/file");
}

/// Each change of mode `here` must decide the next open `there`, where `bustle` is being repeated.
fn race_modes_against(bustle: impl Fn(), [here, there]: [&Mount; 2], changed: &str, opened: &str) {
    let root = File::open(there.path()).unwrap();
    let may_open = || {
        set_thread_uid(Uid::from_raw(1001)).unwrap();
        openat(&root, opened, OFlags::RDONLY, Mode::empty()).is_ok()
    };
    thread::scope(|scope| {
        let checker = scope.spawn(|| {
            for mode in [0o700, 0o755].repeat(200) {
                fs::set_permissions(here.join(changed), Permissions::from_mode(mode)).unwrap();
                let is_opened = thread::scope(|scope| scope.spawn(may_open).join().unwrap());
                assert_eq!(is_opened, mode == 0o755, "under mode {mode:o}");
            }
        });
        while !checker.is_finished() {
            bustle();
        }
    });
}

#[test]
fn an_open_descriptor_does_not_keep_its_user_the_owner() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    here.run("install -o 1001 -m 644 /dev/null file");
    let file = File::open(there.join("file")).unwrap();
    here.run("chown 1002 file");
    let change_mode = move || {
        set_thread_uid(Uid::from_raw(1001)).unwrap();
        rustix::fs::fchmod(file, Mode::RWXO)
    };
    assert_eq!(thread::spawn(change_mode).join().unwrap(), Err(Errno::PERM));
}

#[test]
fn nor_does_it_under_a_daemon_that_may_not_trace_its_callers() {
    let testbed = testbed();
    let (here, there) = (testbed.mount(), testbed.mount_with(without_tracing));
    for is_looked_at in [false, true] {
        here.run("rm -f file; install -o 1001 -m 4755 /dev/null file");
        let file = File::options().write(true).open(there.join("file")).unwrap();
        here.run("chown 0 file");
        let change_mode = move || {
            set_thread_uid(Uid::from_raw(1001)).unwrap();
            // The daemon learns of the new owner at a write, and the kernel does not.
            is_looked_at.then(|| file.write_all_at(b"x", 0).unwrap());
            rustix::fs::fchmod(file, Mode::SUID | Mode::RWXU)
        };
        assert!(thread::spawn(change_mode).join().unwrap().is_err());
        assert_eq!(here.run("stat -c %a file"), "755");
    }
}

#[test]
fn a_supplementary_group_keeps_its_rights_through_another_mounts_changes() {
    let testbed = testbed();
    let (here, there) = (testbed.mount(), testbed.mount_with(without_tracing));
    here.run("install -d -m 770 -g 500 team team/inner team/other");
    here.run("install -m 660 -g 500 /dev/null team/file");
    there.run("install -o 1001 /dev/null team/own");
    let bind =
        r#"perl -MIO::Socket::UNIX -e "IO::Socket::UNIX->new(Local => shift) or die" socket"#;
    for (round, command) in [
        "mkdir new",
        "touch made",
        "touch file",
        "ln file link",
        "rm link",
        "mv inner other",
        "chgrp 500 own; chmod g+s own; test -g own || echo lost",
        bind,
    ]
    .into_iter()
    .enumerate()
    {
        there.run("ls -lR team");
        let (owner, others) = (2000 + round, round % 2);
        here.run(&format!("find team ! -user 1001 | xargs chown {owner}"));
        here.run(&format!("chmod 77{others} team; chmod 66{others} team/file"));
        assert_eq!(as_user(&there, 1001, &format!("cd team; {command}")), "", "{command}");
    }
}

#[test]
fn a_capability_counts_on_a_file_that_has_changed_hands() {
    let testbed = testbed();
    let (here, there) = (testbed.mount(), testbed.mount_with(without_tracing));
    there.run("touch file; mkdir directory");
    here.run("chown 1002 file directory");
    let root = File::open(there.path()).unwrap();
    let change_modes = move || {
        become_user_with_fowner();
        ["file", "directory"].map(|name| {
            rustix::fs::fchmod(openat(&root, name, OFlags::RDONLY, Mode::empty())?, Mode::RWXU)
        })
    };
    assert_eq!(thread::spawn(change_modes).join().unwrap(), [Ok(()); 2]);
}

#[test]
fn a_capability_counts_in_a_sticky_directory() {
    let testbed = testbed();
    let (here, there) = (testbed.mount(), testbed.mount_with(without_tracing));
    there.run("mkdir tmp tmp/directory directory; touch tmp/file file; chmod 1777 . tmp");
    here.run("chown 1002 tmp/* file directory");
    let root = File::open(there.path()).unwrap();
    let remove = move || {
        become_user_with_fowner();
        ["", "tmp/"].map(|parent| {
            rustix::fs::unlinkat(&root, format!("{parent}file"), AtFlags::empty())?;
            rustix::fs::unlinkat(&root, format!("{parent}directory"), AtFlags::REMOVEDIR)
        })
    };
    assert_eq!(thread::spawn(remove).join().unwrap(), [Ok(()); 2]);
}

fn become_user_with_fowner() {
    set_keep_capabilities(true).unwrap();
    set_thread_uid(Uid::from_raw(1001)).unwrap();
    let (held, inheritable) = (CapabilitySet::FOWNER, CapabilitySet::empty());
    set_capabilities(None, CapabilitySets { effective: held, permitted: held, inheritable })
        .unwrap();
}

#[test]
fn a_sticky_directory_protects_a_new_file_from_a_caller_that_races_for_its_name() {
    const FILES: usize = 200;
    let testbed = testbed();
    let (here, there) = (testbed.mount(), testbed.mount_with(without_tracing));
    here.run("install -d -m 1777 tmp");
    let (directory, current) = (File::open(there.join("tmp")).unwrap(), AtomicUsize::new(0));
    let attack = || {
        set_thread_uid(Uid::from_raw(1001)).unwrap();
        while let number @ ..FILES = current.load(Ordering::Relaxed) {
            let name = number.to_string();
            let _ = openat(&directory, "mine", OFlags::CREATE, Mode::RWXU);
            let _ = rustix::fs::renameat(&directory, "mine", &directory, &name);
            let _ = rustix::fs::unlinkat(&directory, &name, AtFlags::empty());
        }
    };
    let saved = thread::scope(|scope| {
        scope.spawn(attack);
        let is_saved = |number: &usize| {
            let (draft, path) = (here.join("tmp/draft"), here.join(format!("tmp/{number}")));
            let saved = File::create(&draft).and_then(|_| fs::rename(&draft, path));
            current.store(number + 1, Ordering::Relaxed);
            saved.is_ok()
        };
        (0..FILES).filter(is_saved).count()
    });
    assert_eq!((saved, here.run("find tmp -type f -user 0 | wc -l")), (FILES, FILES.to_string()));
}

#[test]
fn a_setgid_directory_passes_its_group_on() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    here.run("install -d -m 2775 -g 500 team");
    assert_eq!(as_user(&there, 1001, "umask 002; mkdir team/inner; touch team/inner/file"), "");
    let cold = testbed.start_cold([here, there]);
    let shown = cold.run("stat -c '%a %u:%g' team/inner team/inner/file");
    assert_eq!(shown, "2775 1001:500\n664 1001:500");
}

#[test]
fn a_sticky_directory_protects_each_users_files() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    here.run("install -d -m 1777 tmp");
    assert_eq!(as_user(&here, 1001, "touch tmp/file"), "");
    assert_eq!(as_user(&there, 1002, "rm -f tmp/file"), "Operation not permitted");
    assert_eq!(as_user(&there, 1002, "mv tmp/file tmp/mine"), "Operation not permitted");
    assert_eq!(as_user(&there, 1001, "rm tmp/file"), "");
}

#[test]
fn writing_to_a_setuid_file_clears_the_bit() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    here.run("echo text > file");
    for change in
        ["echo more >> file", "echo new > file", "truncate -s 1 file", "fallocate -l 9 file"]
    {
        here.run("chmod 6777 file");
        assert_eq!(as_user(&there, 1001, change), "");
        assert_eq!(here.run("stat -c %a file"), "777", "after {change}");
    }
}

#[test]
fn writing_to_a_program_clears_its_capabilities() {
    const NAME: &str = "security.capability";
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    here.run("echo text > file");
    let capabilities = [0x0200_0000_u32, 1, 0, 0, 0].map(u32::to_le_bytes).concat();
    for redirection in [">", ">>", "1<>"] {
        setxattr(here.join("file"), NAME, &capabilities, XattrFlags::empty()).unwrap();
        there.run(&format!("echo more {redirection} file"));
        assert!(getxattr(here.join("file"), NAME, &mut [0; 64]).is_err(), "after {redirection}");
    }
}

#[test]
fn a_chown_that_changes_nothing_clears_set_id_bits_only_for_the_owner() {
    let testbed = testbed();
    let mount = testbed.mount();
    let root = File::open(mount.path()).unwrap();
    for (user, outcome, mode) in [(1002, Err(Errno::PERM), "6777"), (1001, Ok(()), "777")] {
        mount.run("install -o 1001 -m 6777 /dev/null file");
        let chown = || {
            set_thread_uid(Uid::from_raw(user)).unwrap();
            chownat(&root, "file", None, None, AtFlags::empty())
        };
        assert_eq!(thread::scope(|scope| scope.spawn(chown).join().unwrap()), outcome);
        assert_eq!(mount.run("stat -c %a file"), mode);
    }
}
