//! A network namespace that plays the host and the machines around it, with a run inside.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::process::{Resource, getrlimit, setrlimit};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use tarn_gate::{Gate, Network, NetworkOptions, User};

/// Only a test that is failing waits this long.
const PATIENCE: Duration = Duration::from_secs(120);

/// The host's loopback addresses, its others, and those of other machines.
pub(crate) const ADDRESSES: [&str; 6] =
    ["127.0.0.1", "::1", "192.0.2.1", "2001:db8::1", "198.51.100.7", "2001:db8:1::7"];

const LAYOUT: &str = "ip link set lo up
    ip link add wire up type veth peer name far
    ip link set far up
    ip address add 192.0.2.1/32 dev wire
    ip address add 192.0.2.2/32 dev lo
    ip address add 2001:db8::1/128 dev wire nodad
    ip route add local 198.51.100.0/24 dev lo src 192.0.2.1
    ip route add local 203.0.113.0/24 dev lo src 192.0.2.2
    ip route add local 2001:db8:1::/64 dev lo";

#[derive(Default)]
struct Barrier {
    held: bool,
    failed: bool,
    waiting: bool,
}

pub(crate) struct Host {
    pub(crate) network: Network,
    pub(crate) runtime: tokio::runtime::Runtime,
    pub(crate) refusals: Arc<Mutex<Vec<PathBuf>>>,
    barrier: Arc<(Mutex<Barrier>, Condvar)>,
    gate: Gate,
    directory: tempfile::TempDir,
    _turn: Option<MutexGuard<'static, ()>>,
}

impl Host {
    /// Moves the calling thread into a new host.
    pub(crate) fn new() -> Host {
        // Between its fork and its exec, another test's child would keep this one's ports open.
        static TURN: Mutex<()> = Mutex::new(());
        let turn = TURN.lock();
        // SAFETY: it leaves the table of descriptors shared.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.expect("these tests need root");
        output(Command::new("sh").args(["-ec", LAYOUT]));
        let mut descriptors = getrlimit(Resource::Nofile);
        descriptors.maximum = descriptors.maximum.map(|most| most.max(16_384));
        descriptors.current = descriptors.maximum;
        setrlimit(Resource::Nofile, descriptors).unwrap();
        Host { _turn: Some(turn), ..Host::another_run(None) }
    }

    /// Starts a run on the host that the thread is in. The socket `exempt` in its directory is exempt.
    pub(crate) fn another_run(user: Option<User>) -> Host {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let directory = tempfile::tempdir().unwrap();
        let barrier = Arc::<(Mutex<Barrier>, Condvar)>::default();
        let refusals = Arc::<Mutex<Vec<PathBuf>>>::default();
        let (shared, refused) = (barrier.clone(), refusals.clone());
        let wait = move || {
            let mut barrier = shared.0.lock();
            barrier.waiting = true;
            shared.1.wait_while(&mut barrier, |barrier| barrier.held);
            barrier.waiting = false;
            if barrier.failed { Err(std::io::Error::other("lost")) } else { Ok(()) }
        };
        let options = NetworkOptions {
            exempt_sockets: vec![directory.path().join("exempt")],
            user,
            on_refusal: Box::new(move |path| refused.lock().push(path.into())),
        };
        let gate = runtime.block_on(async { Gate::new(wait) });
        let network = runtime.block_on(Network::start(gate.clone(), options)).unwrap();
        Host { network, gate, runtime, refusals, barrier, directory, _turn: None }
    }

    pub(crate) fn hold(&self) {
        self.barrier.0.lock().held = true;
    }

    pub(crate) fn release(&self) {
        self.barrier.0.lock().held = false;
        self.barrier.1.notify_all();
    }

    pub(crate) fn fail(&self) {
        self.barrier.0.lock().failed = true;
        self.release();
    }

    /// Waits as a line that a member had printed would.
    pub(crate) fn pass(&self) {
        self.runtime.block_on(self.gate.pass()).unwrap();
    }

    pub(crate) fn await_waiter(&self) {
        eventually(|| self.barrier.0.lock().waiting);
    }

    /// Has a member act while the barrier is held, and checks that an outsider's socket shows nothing until it is released.
    #[track_caller]
    pub(crate) fn assert_held(
        &self,
        member: &mut Actor,
        action: &str,
        outsider: &mut Actor,
        socket: &str,
    ) {
        self.hold();
        member.run(action);
        self.await_waiter();
        assert_eq!(outsider.ask(&format!("silent({socket})")), "True", "`{action}` was not held");
        self.release();
    }

    pub(crate) fn outside(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.env_clear().envs(std::env::vars().filter(|(name, _)| name == "PATH"));
        command.current_dir(&self.directory);
        command
    }

    pub(crate) fn inside(&self, program: &str) -> Command {
        let mut command = self.outside(program);
        // SAFETY: the entrance makes only system calls.
        unsafe { command.pre_exec(self.network.entrance()) };
        command
    }

    /// A member and an outsider.
    pub(crate) fn actors(&self) -> (Actor, Actor) {
        (Actor::new(self.inside("python3")), Actor::new(self.outside("python3")))
    }
}

/// A process that is killed when the test ends.
pub(crate) struct Process(pub(crate) Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// A Python that does as it is told, over a channel that is not gated.
pub(crate) struct Actor {
    channel: BufReader<UnixStream>,
    _process: Process,
}

impl Actor {
    fn new(mut python: Command) -> Actor {
        let (ours, its) = UnixStream::pair().unwrap();
        ours.set_read_timeout(Some(PATIENCE)).unwrap();
        let its = OwnedFd::from(its);
        python.args(["-c", include_str!("actor.py")]).stdin(its.try_clone().unwrap()).stdout(its);
        Actor { channel: BufReader::new(ours), _process: Process(python.spawn().unwrap()) }
    }

    pub(crate) fn begin(&mut self, code: &str) {
        writeln!(self.channel.get_ref(), "{code}").unwrap();
    }

    #[track_caller]
    pub(crate) fn answer(&mut self) -> String {
        let mut line = String::new();
        self.channel.read_line(&mut line).unwrap();
        line.trim_end().into()
    }

    #[track_caller]
    pub(crate) fn ask(&mut self, code: &str) -> String {
        self.begin(code);
        self.answer()
    }

    #[track_caller]
    pub(crate) fn run(&mut self, statements: &str) {
        assert_eq!(self.ask(&format!("{statements}; 'done'")), "done", "{statements}");
    }
}

#[track_caller]
pub(crate) fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub(crate) fn eventually(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never came true");
        std::thread::sleep(Duration::from_millis(5));
    }
}
