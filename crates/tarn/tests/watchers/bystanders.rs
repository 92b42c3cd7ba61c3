//! Replaying changes nothing, and no other program sees a trace of it.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::thread;

use tarn_testbed::{Signal, Testbed, fingerprint};

use crate::{Inotifywait, TARN, sync};

#[test]
fn new_names_that_are_in_use_stay_attached() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    there.run("mkdir marks");
    let mut watch = Inotifywait::start(&here, &there, ".").settled();
    let outside = testbed.scratch().join("outside");
    fs::write(&outside, "outside").unwrap();
    let modified = || fs::metadata(&outside).unwrap().modified().unwrap();
    let before = modified();

    // Nothing is replayed before it is durable, and other mounts see these changes sooner.
    testbed.set_store(r#"{"latency_ms": "1500"}"#);
    there.run("mkdir inhabited covered; mkfifo bound");
    let mut user = here.spawn(&format!(
        "unshare -m sh -ec 'mount -t tmpfs none covered; echo kept >covered/file
         mount --bind {} bound; cd inhabited; echo ready
         until test -e ../go; do sleep 0.1; done; basename $(/bin/pwd)
         test -f ../bound; cat ../covered/file ../bound'",
        outside.display()
    ));
    assert_eq!(user.line().unwrap(), "ready");
    testbed.set_store(r#"{"latency_ms": "0"}"#);
    there.run("chmod 600 bound");
    let events = watch.events();
    for name in ["inhabited", "covered", "bound"] {
        assert!(events.iter().any(|event| event.ends_with(name)), "no {name} in {events:?}");
    }
    there.run("touch go");
    assert_eq!([(); 3].map(|()| user.line().unwrap()), ["inhabited", "kept", "outside"]);
    assert_eq!(modified(), before);
}

/// The kernel takes a directory that it has removed for dead, and it may have the new one's name cached.
#[test]
fn a_directory_that_took_the_name_of_a_removed_one_stays_alive() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    there.run("mkdir marks name");
    let mut watch = Inotifywait::start(&here, &there, ".").settled();
    testbed.set_store(r#"{"latency_ms": "1500"}"#);
    there.run("rmdir name; mkdir name");
    let (directory, is_over) = (fs::File::open(here.join("name")).unwrap(), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                assert!(here.join("name").exists());
            }
        });
        testbed.set_store(r#"{"latency_ms": "0"}"#);
        watch.events();
        is_over.store(true, SeqCst);
    });
    rustix::fs::mkdirat(directory, "inner", rustix::fs::Mode::RWXU).unwrap();
}

/// One mount moves through numbered steps, each of which is replayed on another some time later. There,
/// programs keep checking that what they see is never older than the last step that was finished.
#[test]
fn every_answer_is_right_beside_the_replay_and_its_faults() {
    let testbed = Testbed::with_volume(TARN);
    let there = testbed.mount();
    there.run("mkdir marks steps local; cp /bin/sh shell");
    let finished = AtomicU32::new(0);
    step(there.path(), 0);
    for fault in [None, Some(Signal::STOP), Some(Signal::KILL), Some(Signal::KILL), None] {
        let here = testbed.mount();
        there.run("rm -f marks/*");
        let mut watch = Inotifywait::start(&here, &there, "steps local").settled();
        let (is_over, is_killed) = (AtomicBool::new(false), AtomicBool::new(false));
        let checks = [reads, names, permissions, execs, renames];
        thread::scope(|scope| {
            for check in checks {
                let (root, finished, is_over, is_killed) =
                    (here.path(), &finished, &is_over, &is_killed);
                scope.spawn(move || {
                    while !is_over.load(SeqCst) {
                        if let Err(wrong) = check(root, finished.load(SeqCst)) {
                            assert!(wrong.is_error && is_killed.load(SeqCst), "{}", wrong.what);
                            return;
                        }
                    }
                });
            }
            for count in 0..60 {
                step(there.path(), finished.load(SeqCst) + 1);
                finished.fetch_add(1, SeqCst);
                match fault.filter(|_| count == 50) {
                    Some(Signal::KILL) => {
                        is_killed.store(true, SeqCst);
                        here.kill();
                    }
                    Some(pause) => {
                        here.signal(pause);
                        thread::sleep(std::time::Duration::from_millis(300));
                        here.signal(Signal::CONT);
                    }
                    None => {}
                }
            }
            is_over.store(true, SeqCst);
        });
        if fault == Some(Signal::KILL) {
            // A replaying thread that is stuck in the kernel would keep the daemon alive.
            here.wait_for_exit();
            continue;
        }
        let last = format!("steps/program-{}", finished.load(SeqCst));
        assert!(watch.events().iter().any(|event| event.ends_with(&last)));
        // Until then the other mount may show a directory's older time.
        sync(&here);
        assert_eq!(fingerprint(here.path()), fingerprint(there.path()));
        drop(watch);
        here.unmount();
    }
    let last = finished.load(SeqCst);
    let expected = format!("current\ndirectory-{last}\n");
    assert_eq!(there.run("ls steps | grep -v -e program -e secret") + "\n", expected);
    sync(&there);
    testbed.fsck();
}

fn step(root: &Path, number: u32) {
    let at = |name: &str| root.join("steps").join(name);
    fs::write(at("next"), number.to_string()).unwrap();
    fs::rename(at("next"), at("current")).unwrap();
    match number.checked_sub(1) {
        Some(last) => {
            let names = [last, number].map(|number| at(&format!("directory-{number}")));
            fs::rename(&names[0], &names[1]).unwrap();
        }
        None => fs::create_dir(at("directory-0")).unwrap(),
    }
    fs::write(at(&format!("doomed-{number}")), "").unwrap();
    fs::remove_file(at(&format!("doomed-{number}"))).unwrap();
    for (name, mode) in [("secret", 0o600), ("program", 0o755)] {
        let path = at(&format!("{name}-{number}"));
        fs::write(&path, fs::read(root.join("shell")).unwrap()).unwrap();
        fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
    }
}

struct Wrong {
    what: String,
    /// A call failed as it would if the daemon had been killed.
    is_error: bool,
}

impl From<std::io::Error> for Wrong {
    fn from(error: std::io::Error) -> Self {
        let is_error =
            matches!(error.kind(), ErrorKind::NotConnected | ErrorKind::ConnectionAborted);
        Self { what: error.to_string(), is_error }
    }
}

fn require(is_right: bool, what: impl FnOnce() -> String) -> Result<(), Wrong> {
    is_right.then_some(()).ok_or_else(|| Wrong { what: what(), is_error: false })
}

fn reads(root: &Path, step: u32) -> Result<(), Wrong> {
    let text = fs::read_to_string(root.join("steps/current"))?;
    require(text.parse().is_ok_and(|read: u32| read >= step), || format!("{text:?} at {step}"))
}

fn names(root: &Path, step: u32) -> Result<(), Wrong> {
    for old in step.saturating_sub(8)..step {
        for name in [format!("doomed-{old}"), format!("directory-{old}")] {
            require(!root.join("steps").join(&name).try_exists()?, || format!("{name} is back"))?;
        }
        let file = fs::metadata(root.join(format!("steps/secret-{old}")))?;
        require(file.len() > 0 && file.mode() == 0o100600, || format!("secret-{old}: {file:?}"))?;
    }
    Ok(())
}

fn permissions(root: &Path, step: u32) -> Result<(), Wrong> {
    let script = format!("head -c 4 program-{step} && ! head -c 4 secret-{step}");
    let mut command = Command::new("setpriv");
    command.args(["--reuid=nobody", "--regid=nogroup", "--clear-groups", "sh", "-c", &script]);
    let output = command.current_dir(root.join("steps")).output()?;
    // A program cannot say whether it failed because the daemon has died.
    fs::metadata(root)?;
    require(output.status.success() && output.stdout == b"\x7fELF", || format!("{output:?}"))
}

/// A program whose name has been dropped from the kernel's cache would seem to have been deleted.
fn execs(root: &Path, step: u32) -> Result<(), Wrong> {
    let program = root.join(format!("steps/program-{step}"));
    let output = Command::new(&program).args(["-c", "sleep 0.1; readlink /proc/$$/exe"]).output();
    // The kernel gives ENOEXEC for any failure to read a program's headers, so only a look at the mount can
    // say whether the daemon has died. On one that lives, that error is wrong.
    if output.as_ref().is_err_and(|error| error.raw_os_error() == Some(libc::ENOEXEC)) {
        fs::metadata(root)?;
    }
    let output = output?;
    fs::metadata(root)?;
    let expected = format!("{}\n", program.display());
    require(output.stdout == expected.as_bytes(), || format!("{output:?}"))
}

/// They take the locks of a directory in which changes are being replayed.
fn renames(root: &Path, _: u32) -> Result<(), Wrong> {
    let [first, second] = ["local/own", "steps/program-own"].map(|name| root.join(name));
    fs::write(&first, "own")?;
    fs::rename(&first, &second)?;
    require(fs::read(&second)? == b"own" && !first.try_exists()?, || "a rename was lost".into())?;
    Ok(fs::remove_file(second)?)
}
