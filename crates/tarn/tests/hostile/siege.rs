//! What must hold during any attack, and after it.
//!
//! During it, a bystander on each of two mounts sees no error, `tarn gc` succeeds again and again,
//! and both daemons stay alive, unsealed and within a bound on memory. The attacker can be killed.
//! After it, the volume passes `tarn fsck --data`, a cold mount shows all that a warm one did, and
//! `tarn export` copies each file exactly or else says that it did not. After an attack at full
//! size, root also clears everything away.

use std::path::Path;
use std::process::Command;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use tarn_testbed::{Mount, Testbed, VOLUME, succeed, wait_until};

use crate::attacker::{Attack, Attacker, Scale, become_user};
use crate::bystander::Bystander;
use crate::inventory::Inventory;

const TARN: &str = env!("CARGO_BIN_EXE_tarn");
const MEMORY_BYTES_MAX: u64 = 1 << 30;
/// A directory like `/tmp`, in which everybody works.
const SHARED: &str = "shared";
/// These pauses only keep the test from using whole cores for its onlookers.
const PAUSE: Duration = Duration::from_millis(25);
const LONG_PAUSE: Duration = Duration::from_millis(500);
/// An attack that takes this long is described, in case the test is ended for its time.
const SUSPICION: Duration = Duration::from_secs(300);

/// The name and the bytes of each file that a bystander was told is safe.
type Saved = Vec<(String, Vec<u8>)>;

/// Whether `tarn watch` runs on one of the mounts.
#[derive(PartialEq)]
pub(crate) enum Watched {
    No,
    Yes,
}

pub(crate) fn withstand(attack: Attack, scale: Scale, watched: Watched) {
    let started = Instant::now();
    let note = |stage: &str| eprintln!("{:6.1} s: {stage}", started.elapsed().as_secs_f32());
    let testbed = Testbed::without_history(TARN);
    let [steward, member] = testbed.mounts();
    let mounts = [&member, &steward];
    steward.run(&format!("install -d -m 1777 {SHARED}"));
    let writers = mounts.map(|mount| testbed.vitals(mount)["writer"].take());

    let watcher =
        (watched == Watched::Yes).then(|| member.spawn(&format!("{TARN} watch . >/dev/null")));
    let siege = Siege {
        testbed: &testbed,
        mounts,
        harm: OnceLock::new(),
        is_over: false.into(),
        rounds: Default::default(),
    };
    let saved = siege.run(attack, scale, note);
    drop(watcher);
    let warm = Inventory::take(member.path());
    siege.check_seals().unwrap();
    for (mount, writer) in mounts.into_iter().zip(&writers) {
        let vitals = testbed.vitals(mount);
        assert!(vitals["writer"] == *writer && vitals["lapse"].is_null(), "{vitals}");
        check_daemon(mount).unwrap();
        note(&format!("a daemon's peak was {} MiB", mount.peak_memory_bytes().unwrap() >> 20));
    }

    let cold = testbed.start_cold([member, steward]);
    note("the volume is sound");
    assert_saved(cold.path(), &saved);
    Inventory::take(cold.path()).assert_same_as(&warm);
    check_daemon(&cold).unwrap();
    cold.unmount();
    note("a cold mount has read everything");

    check_export(&testbed, &warm, &saved);
    note("the export is right");

    if scale == Scale::Full {
        let mount = testbed.mount();
        mount.run(&format!("rm -rf {SHARED}"));
        testbed.collect_garbage();
        check_daemon(&mount).unwrap();
        assert_eq!(testbed.start_cold([mount]).run("ls -A"), "");
        note("everything has been removed");
    }
}

struct Siege<'a> {
    testbed: &'a Testbed,
    mounts: [&'a Mount<'a>; 2],
    /// The first thing that went wrong.
    harm: OnceLock<String>,
    is_over: AtomicBool,
    /// How many each bystander has worked.
    rounds: [AtomicU64; 2],
}

impl Siege<'_> {
    fn run(&self, attack: Attack, scale: Scale, note: impl Fn(&str)) -> Saved {
        let directories = self.mounts.map(|mount| mount.join(SHARED));
        let mut attacker = Attacker::start(attack, scale, directories);
        let saved = thread::scope(|scope| {
            let _end = EndOnDrop(self);
            let bystanders = [0, 1].map(|index| {
                scope.spawn(move || {
                    let saved = self.stand_by(index);
                    saved.map_err(|error| self.fail(format!("bystander {index}: {error}")))
                })
            });
            scope
                .spawn(|| self.every(PAUSE, || self.mounts.into_iter().try_for_each(check_daemon)));
            scope.spawn(|| self.every(LONG_PAUSE, || self.check_seals()));
            scope.spawn(|| self.watch_for_hangs());

            let (attacking, attack_ended) = mpsc::channel::<()>();
            let collector = scope.spawn(move || {
                while attack_ended.recv_timeout(LONG_PAUSE) == Err(RecvTimeoutError::Timeout) {
                    self.collect_garbage();
                }
            });
            let ((describing, described), id) = (mpsc::channel::<()>(), attacker.id());
            scope.spawn(move || {
                while described.recv_timeout(SUSPICION) == Err(RecvTimeoutError::Timeout) {
                    self.describe_attacker(id);
                }
            });
            if attacker.line().is_none() {
                self.fail("the attacker met a wrong answer, or an improper error".into());
            }
            note("the attack is at its height");
            drop((attacking, describing));
            collector.join().unwrap();
            self.carry_on();
            if !self.has_ended() {
                attacker.kill();
                note("the attacker has been killed");
            }
            self.carry_on();
            self.is_over.store(true, Relaxed);
            bystanders.map(|bystander| bystander.join().unwrap().unwrap_or_default()).concat()
        });
        if let Some(harm) = self.harm.get() {
            panic!("{harm}");
        }
        saved
    }

    /// Says where each of its threads is waiting in the kernel.
    fn describe_attacker(&self, id: i32) {
        eprintln!("The attack goes on, after {:?} rounds and {:?}.", self.rounds, self.harm.get());
        for thread in fs::read_dir(format!("/proc/{id}/task")).into_iter().flatten().flatten() {
            let read = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
            eprintln!("{:?}: {}{}", thread.file_name(), read("syscall"), read("stack"));
        }
    }

    /// Collects garbage, and then waits until each bystander has worked a whole round.
    fn carry_on(&self) {
        self.collect_garbage();
        self.await_rounds();
    }

    fn await_rounds(&self) {
        for rounds in &self.rounds {
            let goal = rounds.load(Relaxed) + 2;
            wait_until("a bystander gets on", || self.has_ended() || rounds.load(Relaxed) >= goal);
        }
    }

    /// A bystander who waits for ever is harmed, though no call has failed.
    fn watch_for_hangs(&self) {
        let _end = EndOnDrop(self);
        while !self.has_ended() {
            self.await_rounds();
        }
    }

    fn stand_by(&self, index: usize) -> io::Result<Saved> {
        become_user(1001 + index as u32);
        let directories = [index, 1 - index].map(|index| self.mounts[index].join(SHARED));
        let mut bystander = Bystander::new(format!("bystander-{index}"), directories)?;
        let mut longest = Duration::ZERO;
        while !self.has_ended() {
            let started = Instant::now();
            bystander.work_one_round()?;
            longest = longest.max(started.elapsed());
            self.rounds[index].fetch_add(1, Relaxed);
            thread::sleep(PAUSE);
        }
        eprintln!("The longest round of bystander {index} took {longest:.1?}.");
        Ok(bystander.into_saved())
    }

    fn collect_garbage(&self) {
        if !self.has_ended() {
            let mut gc = self.testbed.tarn();
            let gc = gc.args(["gc", VOLUME, "--listen", "127.0.0.1:0"]).output().unwrap();
            if !gc.status.success() {
                self.fail(format!("`tarn gc` failed: {gc:?}"));
            }
        }
    }

    /// It asks the steward, since a mount that is stuck would not say so. `tarn gc` is a mount too.
    fn check_seals(&self) -> Result<(), String> {
        let sealed = self.testbed.status(VOLUME)["suspended"].take();
        let first = sealed.as_array().unwrap().first();
        first.map_or(Ok(()), |seal| Err(format!("a mount was sealed: {seal}")))
    }

    fn every(&self, pause: Duration, check: impl Fn() -> Result<(), String>) {
        let _end = EndOnDrop(self);
        while !self.has_ended() {
            check().unwrap_or_else(|harm| self.fail(harm));
            thread::sleep(pause);
        }
    }

    /// Kills the daemons, which frees whoever is waiting for them.
    fn fail(&self, harm: String) {
        let _ = self.harm.set(harm);
        self.mounts.into_iter().for_each(Mount::kill);
    }

    fn has_ended(&self) -> bool {
        self.is_over.load(Relaxed) || self.harm.get().is_some()
    }
}

/// Stops the other threads if this one panics.
struct EndOnDrop<'a>(&'a Siege<'a>);

impl Drop for EndOnDrop<'_> {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.fail("see the panic above".into());
        }
    }
}

fn check_daemon(mount: &Mount) -> Result<(), String> {
    let daemon = format!("the daemon of {}", mount.path().display());
    match mount.peak_memory_bytes() {
        None => Err(format!("{daemon} has died")),
        Some(bytes) if bytes > MEMORY_BYTES_MAX => {
            Err(format!("{daemon} has used {} MiB", bytes >> 20))
        }
        Some(_) => Ok(()),
    }
}

fn assert_saved(root: &Path, saved: &Saved) {
    for (name, bytes) in saved {
        let path = root.join(SHARED).join(name);
        assert!(fs::read(&path).is_ok_and(|read| read == *bytes), "{} is lost", path.display());
    }
}

fn check_export(testbed: &Testbed, volume: &Inventory, saved: &Saved) {
    let target = RemoveOnDrop(&testbed.scratch().join("export"));
    let export = testbed.tarn().args(["export", VOLUME]).arg(target.0).output().unwrap();
    let said = String::from_utf8_lossy(&[export.stdout, export.stderr].concat()).into_owned();
    eprintln!("`tarn export` ended with {}: {:.500}", export.status, said);
    assert!(export.status.code().is_some_and(|code| code != 101), "it crashed");
    assert_saved(target.0, saved);
    let incomplete = Inventory::take(target.0).incomplete_as_copy_of(volume);
    assert_eq!(export.status.success(), incomplete.is_empty(), "{:?}", incomplete.first());
    for name in incomplete {
        assert!(said.contains(&name), "it does not name {name:?}");
    }
}

/// The standard library would overflow its stack on a deep tree.
struct RemoveOnDrop<'a>(&'a Path);

impl Drop for RemoveOnDrop<'_> {
    fn drop(&mut self) {
        succeed(Command::new("rm").arg("-rf").arg(self.0));
    }
}
