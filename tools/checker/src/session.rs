//! One mount of one node: its daemon, its log and its history file.

mod operator;
mod replacement;
mod runs;
mod series;

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::Signal;

use self::runs::Observer;
pub(crate) use self::runs::RESOLVER;
use self::series::Series;
use crate::history::{
    Action, Channel, Errand, Fault, FaultKind, Mode, OperationId, Outcome, Recorder, SECOND,
    SessionId, Subject, now,
};
use crate::process;
use crate::volume::Volume;
use crate::watcher::Watcher;

/// Far longer than any wait that Tarn documents. Beyond it, a process counts as hung.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);
const DYING_LIMIT: Duration = Duration::from_secs(30);
const PANIC_EXIT_CODE: i32 = 101;
/// Small enough for the workload to overflow it.
const CACHE_BYTES: &str = "67108864";

/// With this in its launcher, the local store lets a daemon only read.
pub(crate) const READING_KEY: &str = "AWS_ACCESS_KEY_ID=reader";

/// Where and how a node mounts the volume.
#[derive(Clone)]
pub(crate) struct Machine {
    pub volume: Volume,
    pub node: u32,
    /// Gets the histories and logs.
    pub evidence: PathBuf,
    /// Gets the mount point and the cache.
    pub scratch: PathBuf,
    /// A command that runs the daemon, such as `nsenter`.
    pub launcher: Vec<String>,
    pub mount_flags: Vec<String>,
}

impl Machine {
    pub(crate) fn cache(&self) -> PathBuf {
        self.scratch.join(format!("cache{}", self.node))
    }

    pub(crate) fn mode(&self) -> Mode {
        let has = |flag| self.mount_flags.iter().any(|given| given == flag);
        Mode {
            async_close: has("--async-close"),
            rejoin: has("--rejoin"),
            read_only: has("--read-only"),
            read_only_keys: self.launcher.iter().any(|word| word == READING_KEY),
        }
    }

    /// Tarn writes it once the mount is usable.
    fn pid_file(&self) -> PathBuf {
        self.scratch.join(format!("pid{}", self.node))
    }

    pub(crate) fn mount_point(&self) -> PathBuf {
        self.scratch.join(format!("mount{}", self.node))
    }

    pub(crate) fn next_session(&self) -> u32 {
        (0..).take_while(|number| self.evidence_file(*number, "jsonl").exists()).count() as u32
    }

    pub(crate) fn evidence_file(&self, session: u32, extension: &str) -> PathBuf {
        self.evidence.join(format!("node{}-session{session}.{extension}", self.node))
    }

    /// What tells one of this program's clients where to work and to record.
    pub(crate) fn client_arguments(&self, session: u32) -> Vec<OsString> {
        let mut arguments = vec![
            "--mount".into(),
            self.mount_point().into(),
            "--history".into(),
            self.evidence_file(session, "jsonl").into(),
            format!("--node={}", self.node).into(),
            format!("--session={session}").into(),
        ];
        arguments.extend(self.mode().rejoin.then(|| "--rejoins".into()));
        arguments
    }

    /// `wrapper` is `batch` or `run`.
    fn this_program_in(&self, wrapper: &str) -> Result<Command> {
        let mut command = Command::new(&self.volume.tarn);
        command.arg(wrapper).arg(self.mount_point()).arg("--").arg(std::env::current_exe()?);
        Ok(command)
    }

    fn batch_recorder(&self, session: u32, number: u64) -> Result<(OperationId, Recorder)> {
        let id = OperationId::of_batch(SessionId { node: self.node, number: session }, number);
        Ok((id, Recorder::open(&self.evidence_file(session, "jsonl"), id)?))
    }

    /// Aborts the connection too, which frees any caller that is stuck in it.
    fn clear_mount_point(&self) {
        while unmount(self.mount_point(), UnmountFlags::FORCE | UnmountFlags::DETACH).is_ok() {}
    }
}

pub(crate) struct Session<'a> {
    machine: &'a Machine,
    number: u32,
    /// The first daemon. After an upgrade it stands in for the present one, which is the heir.
    daemon: Child,
    heir: Option<u32>,
    recorder: Recorder,
    log: operator::Log,
}

impl<'a> Session<'a> {
    /// Returns `None` if Tarn refused to mount, which the history records.
    pub(crate) fn mount(machine: &'a Machine) -> Result<Option<Self>> {
        machine.clear_mount_point();
        fs::remove_file(machine.pid_file()).ok();
        fs::create_dir_all(machine.mount_point())?;
        let number = machine.next_session();
        let first_id = OperationId::new(SessionId { node: machine.node, number }, 1);
        let recorder = Recorder::open(&machine.evidence_file(number, "jsonl"), first_id)?;
        let log = File::create(machine.evidence_file(number, "log"))?;
        let mut command = Command::new("env");
        command
            .arg(format!("RUST_LOG={}", std::env::var("RUST_LOG").unwrap_or("info".into())))
            .arg("NO_COLOR=1")
            .args(&machine.launcher)
            .arg(&machine.volume.tarn)
            .args(["mount", &machine.volume.url])
            .arg(machine.mount_point())
            .args(["--foreground", "--cache-size", CACHE_BYTES, "--cache-dir"])
            .arg(machine.cache())
            .arg("--pid-file")
            .arg(machine.pid_file())
            .args(&machine.mount_flags)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        let mut daemon = command.spawn()?;
        let mounted = recorder.operation("", &Action::Mount(machine.mode()), |_| {
            outcome(await_mount(machine, &mut daemon))
        });
        Ok((mounted == Outcome::Done).then_some(Self {
            machine,
            number,
            daemon,
            heir: None,
            recorder,
            log: operator::Log::new(File::open(machine.evidence_file(number, "log"))?),
        }))
    }

    /// Starts this program's `verb` on the mount.
    pub(crate) fn spawn_client(&self, verb: &[String], preloads: bool) -> Result<Child> {
        let mut client = match preloads {
            true => self.machine.this_program_in("preload")?,
            false => Command::new("/proc/self/exe"),
        };
        client.args(verb).args(self.machine.client_arguments(self.number));
        Ok(client.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?)
    }

    /// Starts a series of batches, in each of which this program runs `verb`.
    pub(crate) fn run_batches(&self, verb: Vec<String>) -> Series {
        let (machine, session) = (self.machine.clone(), self.number);
        Series::start([move |number| {
            let (_, recorder) = machine.batch_recorder(session, number)?;
            let mut batch = machine.this_program_in("batch")?;
            batch.args(&verb).arg(format!("--batch={number}"));
            batch.args(machine.client_arguments(session));
            let run = |_| outcome(process::run(&mut batch, PATIENCE));
            Ok(recorder.operation("", &Action::Batch, run))
        }])
    }

    /// Starts a series of runs for each channel that falls to this node, of so many.
    pub(crate) fn start_runs(&self, nodes: u32, seed: u64) -> Series {
        let (own, session) = (self.machine.node, self.number);
        let turns = (0..nodes).cycle().skip((seed % u64::from(nodes)) as usize);
        let channels = Channel::all().zip(turns).filter(|(_, node)| *node == own);
        Series::start(channels.map(|(channel, _)| {
            let machine = self.machine.clone();
            move |number| {
                let (run, recorder) = machine.batch_recorder(session, number)?;
                let mut random = fastrand::Rng::with_seed(seed ^ run.0);
                let files = random.u8(if channel == Channel::Status { 2..4 } else { 10..90 });
                let node = match channel {
                    Channel::There(_) | Channel::Relayed(_) => {
                        (own + random.u32(1..nodes.max(2))) % nodes
                    }
                    _ => own,
                };
                let errand = Errand { run, channel, files };
                let mut command = machine.this_program_in("run")?;
                command.arg("tell").args(machine.client_arguments(session)).arg(errand.to_string());
                let observer = Observer {
                    errand,
                    tarn: machine.volume.tarn.clone(),
                    looks_on: (node, Machine { node, ..machine.clone() }.mount_point()),
                    // The scratch directory's path may be too long for a socket.
                    socket: format!("/dev/shm/{}", run.0).into(),
                };
                observer.observe(command, &recorder)
            }
        }))
    }

    pub(crate) fn mark_rebuildable(&self, directory: String) {
        let mut mark = Command::new(&self.machine.volume.tarn);
        mark.arg("rebuildable").arg(self.machine.mount_point().join(&directory));
        let run = |_| outcome(process::run(&mut mark, PATIENCE));
        self.recorder.operation("", &Action::Mark(directory), run);
    }

    pub(crate) fn watch(&self) -> Result<Watcher> {
        let mut watch = Command::new(&self.machine.volume.tarn);
        watch.arg("watch").arg(self.machine.mount_point());
        let recorder = Recorder::for_notes(&self.machine.evidence_file(self.number, "jsonl"))?;
        Watcher::start(watch, SessionId { node: self.machine.node, number: self.number }, recorder)
    }

    /// Asks the client to stop, and records whether it did within `limit`.
    pub(crate) fn finish_client(&self, client: &mut Child, limit: Duration) -> bool {
        drop(client.stdin.take());
        let status = process::wait(client, limit);
        let finished = status.is_some_and(|status| status.success());
        self.inspect(finished, &format!("its programs hung or failed ({status:?})"));
        finished
    }

    pub(crate) fn daemon_id(&self) -> u32 {
        self.heir.unwrap_or(self.daemon.id())
    }

    /// Whether the daemon has ended unasked. Records how.
    pub(crate) fn has_died(&mut self) -> bool {
        if let Some(heir) = self.heir {
            let has_ended = process::has_ended(heir);
            has_ended.then(|| self.inspect(false, "its daemon has ended unasked"));
            return has_ended;
        }
        let Ok(Some(status)) = self.daemon.try_wait() else { return false };
        if status.signal() == Some(libc::SIGKILL) {
            self.recorder.fault(self.kill_fault("kill, from outside", now() - SECOND));
        }
        self.inspect_exit(Some(status));
        true
    }

    pub(crate) fn unmount(mut self) {
        let unmounted = self.recorder.operation("", &Action::Unmount, |_| {
            let mut command = Command::new(&self.machine.volume.tarn);
            outcome(process::run(command.arg("umount").arg(self.machine.mount_point()), PATIENCE))
        });
        if unmounted == Outcome::Done {
            let status = self.await_exit(DYING_LIMIT);
            self.inspect_exit(status);
        }
        self.kill(None, None);
    }

    /// Sends SIGTERM, which must end the daemon although its programs are still at work.
    pub(crate) fn terminate(mut self, client: Child, label: &str) {
        let fault = self.kill_fault(label, now());
        process::signal(self.daemon_id(), Signal::TERM);
        let status = self.await_exit(PATIENCE);
        self.inspect_exit(status);
        self.recorder.fault(Fault { ended: now(), ..fault });
        self.kill(Some(client), None);
    }

    /// Ends the daemon and then the client. In that order, no write is cut short by its caller's
    /// death, which would tear it on any filesystem.
    pub(crate) fn kill(mut self, client: Option<Child>, label: Option<&str>) {
        let fault = label.map(|label| self.kill_fault(label, now()));
        self.kill_for_good();
        let status = self.await_exit(DYING_LIMIT);
        self.inspect_exit(status);
        if let Some(fault) = fault {
            self.recorder.fault(Fault { ended: now(), ..fault });
        }
        if let Some(mut client) = client {
            client.kill().ok();
            let died = process::wait(&mut client, DYING_LIMIT).is_some();
            self.inspect(died, "its programs could not be killed");
        }
        self.machine.clear_mount_point();
    }

    fn kill_fault(&self, label: &str, began: i64) -> Fault {
        let (kind, nodes) = (FaultKind::Kill, vec![self.machine.node]);
        Fault { kind, label: label.into(), nodes, began, in_force: now(), ended: now() }
    }

    fn inspect_exit(&self, status: Option<ExitStatus>) {
        let orderly = status.is_some_and(|status| match status.signal() {
            Some(signal) => signal == libc::SIGKILL,
            None => status.code() != Some(PANIC_EXIT_CODE),
        });
        self.inspect(orderly, &format!("its daemon crashed or would not end ({status:?})"));
    }

    fn inspect(&self, passed: bool, complaint: &str) {
        let detail = format!("node{}-session{}: {complaint}", self.machine.node, self.number);
        self.recorder.inspection(
            Subject::Process,
            passed,
            if passed { String::new() } else { detail },
        );
    }
}

fn await_mount(machine: &Machine, daemon: &mut Child) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !machine.pid_file().exists() {
        if let Some(status) = process::wait(daemon, process::POLL_INTERVAL) {
            bail!("the daemon ended ({status}); see its log");
        }
        ensure!(Instant::now() < deadline || daemon.kill().is_err(), "not mounted in {PATIENCE:?}");
    }
    Ok(())
}

pub(crate) fn outcome<T>(result: Result<T>) -> Outcome {
    result.map_or_else(|error| Outcome::Failed(format!("{error:#}")), |_| Outcome::Done)
}
