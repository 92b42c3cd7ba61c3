//! `tarn agent`

use std::fs::{self, File, Permissions};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, kill_process};
use serde_json::Value;
use tarn_api::{Agent, Change, Kind, MountRequest, State};
use tarn_testbed::{Signal, Testbed, VOLUME, side_by_side, succeed, wait_until};

use crate::TARN;
use crate::reports::{assert_fails, assert_is_recent, own_host};

const GROUP: u32 = 54_321;

/// A machine with an agent.
struct Worker {
    testbed: Testbed,
    host: String,
    process: Option<Child>,
    agent: Agent,
}

impl Worker {
    fn new() -> Self {
        let testbed = Testbed::with_volume(TARN);
        fs::set_permissions(testbed.scratch(), Permissions::from_mode(0o755)).unwrap();
        let agent = Agent::at(testbed.scratch().join("run/socket"));
        let mut worker = Self { testbed, host: own_host(), process: None, agent };
        worker.restart();
        worker
    }

    fn path(&self, name: &str) -> PathBuf {
        self.testbed.scratch().join(name)
    }

    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().and(process.wait()).unwrap();
        }
    }

    fn restart(&mut self) {
        self.kill();
        let host = &self.host;
        let words = format!(
            "agent --socket run/socket --group {GROUP} --group-dir mnt --cache-dir cache --log-file log \
             --listen {host}:7400-7402 --metrics-listen {host}:9400"
        );
        let mut command = self.testbed.tarn();
        command.args(words.split(' ')).env("AWS_SESSION_TOKEN", "the-agents-own");
        let log = File::options().append(true).create(true).open(self.path("log")).unwrap();
        self.process = Some(command.stderr(log).spawn().unwrap());
        wait_until("the agent answers", || self.agent.list().is_ok());
    }

    fn tarn(&self, words: &str) -> Command {
        let mut command = self.testbed.tarn();
        command
            .env(Agent::VARIABLE, self.path("run/socket"))
            .args(words.replace("URL", VOLUME).split(' '));
        command
    }

    /// Mounts on `mnt/NAME`, and gives the daemon's id.
    fn mount(&self, name: &str) -> Pid {
        succeed(&mut self.tarn(&format!("mount URL mnt/{name} --pid-file pid")));
        Pid::from_raw(fs::read_to_string(self.path("pid")).unwrap().trim().parse().unwrap())
            .unwrap()
    }

    fn states(&self) -> Vec<State> {
        self.agent.list().unwrap().iter().map(|mount| mount.state).collect()
    }

    fn is_mounted(&self, name: &str) -> bool {
        fs::read_to_string("/proc/mounts").unwrap().contains(self.path(name).to_str().unwrap())
    }

    fn metrics(&self) -> String {
        let url = format!("http://{}:9400/metrics", self.host);
        succeed(Command::new("curl").args(["--silent", "--fail", "--noproxy", "*", &url]))
    }

    fn wait_for_metric(&self, name: &str, directory: &str, value: u32) {
        let directory = self.path(directory);
        let line = format!("tarn_{name}{{volume=\"{VOLUME}\",directory={directory:?}}} {value}\n");
        wait_until(&line, || self.metrics().contains(&line));
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.kill();
        let _ = self.tarn("agent stop-mounts").output();
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.path("log")).unwrap());
        }
    }
}

#[test]
fn mounts_outlive_the_agent_and_are_found_again() {
    let mut worker = Worker::new();
    let _ = ["a", "\"b\\"].map(|name| worker.mount(name));
    let mut file = File::create(worker.path("mnt/a/file")).unwrap();
    file.write_all(b"before, ").unwrap();
    worker.kill();
    file.write_all(b"meanwhile").and(file.sync_all()).unwrap();
    assert_fails(&mut worker.tarn("umount mnt/a"), 7, "does not answer");

    worker.restart();
    assert_eq!(worker.states(), [State::Serving; 2]);
    assert_eq!(fs::read_to_string(worker.path("mnt/\"b\\/file")).unwrap(), "before, meanwhile");
    worker.wait_for_metric("steward", "mnt/a", 1);
    worker.wait_for_metric("steward", "mnt/\"b\\", 0);
    assert_eq!(worker.metrics().matches("# TYPE tarn_steward ").count(), 1);
    assert_fails(&mut worker.tarn("umount mnt/a"), 6, "is in use");
    drop(file);
    succeed(&mut worker.tarn("umount mnt/a"));
    assert_fails(&mut worker.tarn("umount mnt/a"), 3, "no volume is mounted");
    assert_eq!(worker.states(), [State::Serving]);

    worker.kill();
    succeed(&mut worker.tarn("agent stop-mounts"));
    assert_eq!(worker.testbed.status(VOLUME)["steward"], Value::Null);
    worker.restart();
    assert_eq!(worker.states(), []);
    wait_until("no record is left", || {
        fs::read_dir(worker.path("run/socket.mounts")).unwrap().count() == 0
    });
}

#[test]
fn a_mount_that_is_under_way_when_the_agent_is_killed_is_found() {
    let mut worker = Worker::new();
    succeed(&mut worker.tarn("snapshot URL v1"));
    // A snapshot is looked up before anything is mounted.
    worker.testbed.set_store(r#"{"latency_ms": "700"}"#);
    let mut caller = worker.tarn("mount URL@v1 mnt/a").spawn().unwrap();
    let threads = format!("/proc/{}/task", worker.process.as_ref().unwrap().id());
    wait_until("the agent has started the command", || {
        let mut threads = fs::read_dir(&threads).unwrap().flatten();
        threads.any(|it| fs::read(it.path().join("children")).is_ok_and(|it| !it.is_empty()))
    });
    worker.restart();
    assert_eq!(caller.wait().unwrap().code(), Some(7));
    assert_fails(&mut worker.tarn("mount URL@v1 mnt/a"), 4, "already");
    wait_until("it is found", || worker.states() == [State::Serving]);
    worker.testbed.set_store(r#"{"latency_ms": "0"}"#);
}

#[test]
fn it_forks_and_mounts_in_one_request() {
    let worker = Worker::new();
    worker.mount("a");
    fs::write(worker.path("mnt/a/file"), "inherited").unwrap();
    succeed(&mut worker.tarn("snapshot URL v1"));
    succeed(&mut worker.tarn("mount URL-fork mnt/b --fork-of URL@v1"));
    assert_eq!(fs::read_to_string(worker.path("mnt/b/file")).unwrap(), "inherited");
    assert_fails(&mut worker.tarn("mount URL-fork mnt/c --fork-of URL@v1"), 4, "already");
    assert_eq!(worker.states(), [State::Serving; 2]);
    succeed(&mut worker.tarn("umount mnt/b"));
    succeed(&mut worker.tarn("fsck URL-fork --data"));
}

#[test]
fn lapses_and_deaths_are_events() {
    let worker = Worker::new();
    let mut events = worker.agent.events().unwrap();
    let mut expect = |change, directory: Option<&str>| {
        let event = events().unwrap();
        assert_eq!(
            (event.event, event.mount.map(|it| it.directory)),
            (change, directory.map(|it| worker.path(it)))
        );
    };
    expect(Change::Ready, None);
    let [steward, zombie] = ["a", "b"].map(|name| worker.mount(name));
    expect(Change::Mounted, Some("mnt/a"));
    expect(Change::Mounted, Some("mnt/b"));

    fs::write(worker.path("mnt/b/file"), "saved").unwrap();
    let held = File::open(worker.path("mnt/b/file")).unwrap();
    held.lock().and(held.sync_all()).unwrap();
    kill_process(zombie, Signal::STOP).unwrap();
    File::open(worker.path("mnt/a/file")).unwrap().lock().unwrap();
    let meanwhile = worker.states();
    kill_process(zombie, Signal::CONT).unwrap();
    assert_eq!(meanwhile, [State::Serving, State::Silent]);
    expect(Change::Lapsed, Some("mnt/b"));
    worker.wait_for_metric("lapsed", "mnt/b", 1);

    let mut latecomer = worker.tarn("agent events --json").stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(latecomer.stdout.take().unwrap()).lines().take(4);
    let told =
        Vec::<Value>::from_iter(lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()));
    latecomer.kill().and(latecomer.wait()).unwrap();
    assert_eq!(
        Vec::from_iter(told.iter().map(|it| &it["event"])),
        ["mounted", "mounted", "lapsed", "ready"]
    );
    assert!(told[2]["lapse"].is_string());
    assert_is_recent(&told[2]["time"]);

    drop(held);
    succeed(&mut worker.tarn("rejoin mnt/b"));
    expect(Change::Rejoined, Some("mnt/b"));
    kill_process(zombie, Signal::TERM).unwrap();
    expect(Change::Unmounted, Some("mnt/b"));
    // Its sentinel would replace it.
    let sentinel = fs::read_to_string(format!("/proc/{steward}/task/{steward}/children")).unwrap();
    kill_process(Pid::from_raw(sentinel.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    kill_process(steward, Signal::KILL).unwrap();
    expect(Change::Died, Some("mnt/a"));
    worker.wait_for_metric("up", "mnt/a", 0);
    worker.mount("a");
    expect(Change::Unmounted, Some("mnt/a"));
    expect(Change::Mounted, Some("mnt/a"));
}

#[test]
fn a_daemon_that_is_killed_or_upgraded_is_replaced_and_its_mount_stays_the_agents() {
    let worker = Worker::new();
    let daemon = worker.mount("a");
    fs::write(worker.path("mnt/a/file"), "saved").unwrap();
    let held = File::open(worker.path("mnt/a/file")).unwrap();
    kill_process(daemon, Signal::KILL).unwrap();
    succeed(&mut worker.tarn("upgrade mnt/a"));
    assert_eq!(std::io::read_to_string(held).unwrap(), "saved");
    worker.wait_for_metric("up", "mnt/a", 1);
    assert_eq!(worker.states(), [State::Serving]);
    succeed(&mut worker.tarn("umount mnt/a"));
    assert_eq!(worker.states(), []);
}

#[test]
fn a_daemon_has_its_callers_keys_alone() {
    let worker = Worker::new();
    let daemon = worker.mount("a");
    let of_daemon = |name| fs::read_to_string(format!("/proc/{daemon}/{name}")).unwrap();
    assert!(
        of_daemon("environ").contains("tarn-secret")
            && !of_daemon("environ").contains("the-agents-own")
    );
    assert!(!of_daemon("cmdline").contains("tarn-secret"));
    assert_fails(
        worker.tarn("mount URL mnt/b").env("AWS_SECRET_ACCESS_KEY", "tarn-secret-2"),
        5,
        "key is wrong",
    );

    let metadata = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut keyless = worker.tarn("mount URL mnt/b");
    keyless.env_clear().env(Agent::VARIABLE, worker.path("run/socket"));
    keyless.env("AWS_ENDPOINT_URL", worker.testbed.endpoint()).env("AWS_ALLOW_HTTP", "true");
    keyless.env(
        "AWS_EC2_METADATA_SERVICE_ENDPOINT",
        format!("http://{}", metadata.local_addr().unwrap()),
    );
    assert_fails(&mut keyless, 5, "no AWS credentials");
    metadata.set_nonblocking(true).unwrap();
    assert!(metadata.accept().is_err(), "it asked for the machine's role");

    let mut search = Command::new("grep");
    search.args(["-r", "tarn-secret"]).args(["run", "log"].map(|name| worker.path(name)));
    assert_eq!(search.status().unwrap().code(), Some(1));
}

#[test]
fn rival_mounts_get_a_directory_and_a_port_each() {
    let worker = Worker::new();
    let statuses = |names: &[&str]| {
        let mount = |_, name: &&str| {
            worker.tarn(&format!("mount URL mnt/{name}")).status().unwrap().code().unwrap()
        };
        let mut statuses = side_by_side(names, mount);
        statuses.sort_unstable();
        statuses
    };
    assert_eq!(statuses(&["a", "a", "a/"]), [0, 4, 4]);
    assert_eq!(statuses(&["b", "c"]), [0, 0]);
    assert_eq!(statuses(&["d"]), [6]);
    assert_eq!(worker.states().len(), 3);
    assert!(!worker.path("mnt/d").exists());
}

#[test]
fn the_group_gets_mounts_and_nothing_more_of_root() {
    let mut worker = Worker::new();
    // Other users may not be able to reach the build.
    let program = worker.path("tarn");
    succeed(Command::new("cp").arg(TARN).arg(&program));
    let by = |worker: &Worker, user: u32, group: u32, words: &str| {
        let (model, mut command) = (worker.tarn(words), Command::new(&program));
        command.env_clear().envs(model.get_envs().map(|(name, value)| (name, value.unwrap())));
        command.args(model.get_args()).current_dir(worker.path("")).uid(user).gid(group);
        command
    };
    let member = |words: &str| by(&worker, 54_001, GROUP, words);
    assert_fails(
        &mut by(&worker, 54_001, 54_001, "mount URL mnt/a"),
        5,
        "Only root and its --group",
    );
    fs::create_dir(worker.path("etc")).and(symlink("../etc", worker.path("mnt/link"))).unwrap();
    for rest in [
        "etc",
        "mnt",
        "mnt/..",
        "mnt/link",
        "mnt/a/b",
        "mnt/a --pid-file etc/x",
        "mnt/a --log-file etc/x",
        "mnt/a --cache-dir etc",
    ] {
        assert_fails(&mut member(&format!("mount URL {rest}")), 5, "only root may");
    }
    for (name, value) in [
        ("AWS_CONFIG_FILE", "config"),
        ("AWS_WEB_IDENTITY_TOKEN_FILE", "log"),
        ("AWS_ENDPOINT_URL", &format!("http://{}:9400", worker.host)),
        ("AWS_REGION", "a/b"),
        ("AWS_ACCESS_KEY_ID", ""),
    ] {
        assert_fails(member("mount URL mnt/a").env(name, value), 5, "only root may");
    }
    assert!(!worker.is_mounted("") && fs::read_dir(worker.path("etc")).unwrap().count() == 0);

    succeed(&mut member("mount URL mnt/a --read-only"));
    assert_eq!(
        fs::write(worker.path("mnt/a/file"), "").unwrap_err().raw_os_error(),
        Some(libc::EROFS)
    );
    worker.restart();
    assert_fails(&mut by(&worker, 54_002, GROUP, "umount mnt/a"), 5, "another user's");
    assert_eq!(succeed(&mut by(&worker, 54_002, GROUP, "agent list")), "");
    assert!(succeed(&mut by(&worker, 54_001, GROUP, "agent list")).starts_with(VOLUME));
    succeed(&mut by(&worker, 54_001, GROUP, "umount mnt/a"));
    assert!(!worker.path("mnt/a").exists());
}

#[test]
fn bad_input_gets_an_error_and_costs_nothing() {
    let worker = Worker::new();
    for request in [&b"\xff\n"[..], b"{\"mount\":{\"variables\":\"secret\"}}\n", &[b'['; 64 << 10]]
    {
        let (mut stream, mut answer) =
            (UnixStream::connect(worker.path("run/socket")).unwrap(), String::new());
        stream.write_all(request).and(stream.read_to_string(&mut answer)).unwrap();
        assert!(answer.contains("does not understand") && !answer.contains("secret"), "{answer}");
    }
    for (url, directory) in [("--foreground", worker.path("mnt/a")), (VOLUME, "mnt/a".into())] {
        let request = MountRequest { url: url.into(), directory, ..MountRequest::default() };
        assert_eq!(worker.agent.mount(request).unwrap_err().kind, Kind::Other);
    }
    assert_fails(&mut worker.tarn("mount s3://bucket/none mnt/a"), 3, "there is no volume");
    assert_fails(&mut worker.tarn("mount URL nowhere"), 1, "must be an existing directory");

    fs::create_dir(worker.path("open")).unwrap();
    fs::set_permissions(worker.path("open"), Permissions::from_mode(0o1777)).unwrap();
    assert_fails(&mut worker.tarn("agent --socket open/socket"), 5, "other users than root");
    assert_fails(&mut worker.tarn("agent --socket run/socket"), 4, "is taken");
    assert_fails(&mut worker.tarn("agent --socket log"), 4, "is taken");
    assert_fails(&mut worker.tarn("agent --group 7"), 2, "--group-dir");
    assert!(worker.path("log").is_file());
    assert_eq!(worker.states(), []);
    assert_eq!(fs::read_dir(worker.path("run/socket.mounts")).unwrap().count(), 0);
}
