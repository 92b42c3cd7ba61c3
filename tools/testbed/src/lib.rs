//! A store and mounts of one volume, each its own process, for tests. Everything here panics on
//! failure, and cleans up when dropped.

mod azurite;
mod fast_log;
mod forked;
mod handicaps;
mod mount;
mod outside;
mod shell;
mod status;
mod stored;

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

pub use fast_log::FAST_LOG;
pub use forked::Forked;
pub use handicaps::{in_container, unprivileged, without_handles, without_tracing};
pub use mount::{Mount, Placement};
pub use rustix::process::Signal;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
pub use shell::{Job, fingerprint, run_script};
pub use stored::Stored;
use tempfile::TempDir;

/// The URL of a testbed's volume.
pub const VOLUME: &str = if azurite::IS_USED { "az://bucket/volume" } else { "s3://bucket/volume" };

/// A running store.
pub struct Testbed {
    tarn: PathBuf,
    scratch: TempDir,
    /// None if the store is an outside one.
    store: Option<Child>,
    endpoint: String,
    volume: &'static str,
    /// A second store, for fast logs.
    log: Option<Box<Testbed>>,
}

impl Testbed {
    /// A quick store that holds an empty [`VOLUME`]. `tarn` is the binary.
    ///
    /// It has the habits of the profile in `TARN_TEST_PROFILE`, if that is set. If
    /// `TARN_TEST_ENDPOINT` names another S3 server, that is the store instead. If
    /// `TARN_TEST_FAST_LOG` is set, the volume has one.
    pub fn with_volume(tarn: &str) -> Self {
        Self::with_volume_made_with(tarn, &[])
    }

    /// The same with no history, which would keep whatever a cleanup wrongly gave up.
    pub fn without_history(tarn: &str) -> Self {
        Self::with_volume_made_with(tarn, &["--keep", "off"])
    }

    /// The same, with `flags` for `tarn create`.
    pub fn with_volume_made_with(tarn: &str, flags: &[&str]) -> Self {
        Self::with_volume_at(tarn, VOLUME, flags)
    }

    /// The same, but the volume is at `url`, which then stands for [`VOLUME`] in these methods.
    pub fn with_volume_at(tarn: &str, url: &'static str, flags: &[&str]) -> Self {
        if env::var_os("TARN_TEST_FAST_LOG").is_some() {
            return Self::with_fast_log_at(tarn, url, flags);
        }
        let mut testbed = match env::var("TARN_TEST_ENDPOINT") {
            Ok(endpoint) => Self::outside(tarn, endpoint),
            Err(_) => Self::new(tarn, &["--latency-ms", "0-2"]),
        };
        testbed.volume = url;
        succeed(testbed.tarn().args(["create", url]).args(flags));
        testbed
    }

    /// An empty store, started with `flags`.
    pub fn new(tarn: &str, flags: &[&str]) -> Self {
        let profile = env::var("TARN_TEST_PROFILE").unwrap_or("uniform".into());
        Self::start(tarn, &[flags, &["--profile", &profile]].concat(), KEYS)
    }

    fn start(tarn: &str, flags: &[&str], keys: [(&str, &str); 3]) -> Self {
        let scratch = TempDir::with_prefix("tarn-test-").unwrap();
        let mut store = Command::new(tarn);
        store.args(["store", "--no-sync", "--listen", "127.0.0.1:0"]).args(flags);
        store.arg("--dir").arg(scratch.path().join("store")).envs(keys);
        let mut store = if azurite::IS_USED { azurite::command() } else { store };
        let mut store = store.stdout(Stdio::piped()).spawn().unwrap();
        let mut greeting = String::new();
        BufReader::new(store.stdout.as_mut().unwrap()).read_line(&mut greeting).unwrap();
        let endpoint = greeting.trim().strip_prefix("listening on ").unwrap().to_owned();
        Self { tarn: tarn.into(), scratch, store: Some(store), endpoint, volume: VOLUME, log: None }
    }

    /// The store's URL.
    pub fn endpoint(&self) -> &str {
        &self.endpoint
    }

    /// Changes the store's latency, limits or faults, given as JSON.
    pub fn set_store(&self, changes: &str) {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--fail", "--noproxy", "*", "--data", changes]);
        succeed(curl.arg(format!("{}/_tarn/settings", self.endpoint)));
    }

    /// Has a purge that must wait out unanswered requests take seconds.
    pub fn shorten_signatures(&self) {
        self.set_store(r#"{"signature_seconds": 5}"#);
    }

    /// Lets the store have only so many descriptors, or as many as this process may.
    pub fn limit_store_descriptors(&self, count: Option<u64>) {
        let maximum = getrlimit(Resource::Nofile).maximum;
        let limit = Rlimit { current: count.or(maximum), maximum };
        let store = self.store.as_ref().expect("the store is our own");
        prlimit(Some(Pid::from_child(store)), Resource::Nofile, limit).unwrap();
    }

    /// A local directory that goes when the testbed does.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    /// The `tarn` command, set up for this store, in the scratch directory.
    pub fn tarn(&self) -> Command {
        let mut command = Command::new(&self.tarn);
        command.current_dir(self.scratch()).envs(KEYS);
        command.env("AWS_ENDPOINT_URL", &self.endpoint).env("AWS_ALLOW_HTTP", "true");
        command.envs(azurite::variables(&self.endpoint).into_iter().filter(|_| azurite::IS_USED));
        command.envs(self.log.iter().flat_map(|log| log.variables_as_log()));
        command
    }

    /// Runs `tarn fsck --data`, which must find the volume sound, and returns its report.
    #[track_caller]
    pub fn fsck(&self) -> String {
        succeed(self.tarn().args(["fsck", self.volume, "--data"]))
    }

    /// Runs `tarn gc`.
    #[track_caller]
    pub fn collect_garbage(&self) {
        succeed(self.tarn().args(["gc", self.volume, "--listen", "127.0.0.1:0"]));
    }
}

const KEYS: [(&str, &str); 3] = [
    ("AWS_ACCESS_KEY_ID", "tarn"),
    ("AWS_SECRET_ACCESS_KEY", "tarn-secret"),
    ("AWS_REGION", "us-east-1"),
];

impl Drop for Testbed {
    fn drop(&mut self) {
        if let Some(store) = &mut self.store {
            let _ = store.kill();
            let _ = store.wait();
        }
    }
}

/// Runs a command that must succeed, and returns its standard output.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{command:?}: {}\n{stdout}{stderr}", output.status);
    stdout.into_owned()
}

/// Polls until `condition` holds. The limit is there to name what hung, not to time it.
#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(180);
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Does `work` on every item at once, and returns the results in order.
pub fn side_by_side<T: Sync, R: Send>(items: &[T], work: impl Fn(usize, &T) -> R + Sync) -> Vec<R> {
    let work = &work;
    thread::scope(|scope| {
        let start = |(index, item)| scope.spawn(move || work(index, item));
        let threads: Vec<_> = items.iter().enumerate().map(start).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}
