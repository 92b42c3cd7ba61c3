//! What every benchmark runs on: a scratch directory, a store, and the filesystems to compare.

mod agent;
mod bridge;
mod juicefs;
mod mount;
mod occupation;
mod raw_put;
mod raw_rates;
mod store;
mod user;
mod volume;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use self::agent::WorkersAgent;
pub(crate) use self::bridge::Worker;
pub(crate) use self::mount::{Bucket, Mount};
pub(crate) use self::raw_put::RawPut;
pub(crate) use self::raw_rates::raw_rates;
pub(crate) use self::store::{Store, Traffic};
pub(crate) use self::user::User;
pub(crate) use self::volume::Volume;
use crate::crew::{self, Crew};
use crate::figures::Figures;
use crate::leftovers::{self, Leftover};
use crate::machine::Machine;
use crate::process::{Daemon, output};
use crate::workspace::{self, Workspace};

#[derive(clap::Args)]
#[command(next_help_heading = "What to measure", about = None)]
#[group(id = "testbed")]
pub(crate) struct Options {
    /// The filesystems to measure, which take turns.
    #[arg(long = "target", global = true, value_delimiter = ',', default_value = "tarn")]
    targets: Vec<Target>,
    /// If this program is root's, who runs the tools of `resume`, `peak`, `tools` and `bulk`. The mounts stay root's.
    #[arg(long, global = true, default_value_t = 4242, value_name = "ID")]
    user: u32,
    /// The Tarn binary, which also serves the store. By default, the one beside this program.
    #[arg(long, global = true)]
    tarn: Option<PathBuf>,
    /// Another build of Tarn, for the target `baseline`.
    #[arg(long, global = true)]
    baseline: Option<PathBuf>,
    /// An extra argument for each mount of the target `tarn`. Repeat it for more.
    #[arg(long = "mount-flag", global = true, allow_hyphen_values = true)]
    mount_flags: Vec<String>,
    /// Have all of Tarn's mounts on this host use this cache directory, instead of an empty one each.
    #[arg(long, global = true, value_name = "DIRECTORY")]
    shared_cache: Option<PathBuf>,
    /// The JuiceFS binary, which scripts/install-peers.sh provides.
    #[arg(long, global = true, default_value = ".tools/bin/juicefs")]
    juicefs: PathBuf,
    /// Where to put the scratch directory: the store's objects, caches and mount points.
    #[arg(long, global = true, default_value = "/var/tmp")]
    scratch: PathBuf,
    /// Keep every core busy for this share of the time, as a worker's other tenants would.
    #[arg(long, global = true, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..=100))]
    occupy: Option<u8>,
    // Gains git's cache of untracked files, which it trusts only at the path where it made it. It is off because
    // the earlier figures have a new path each time. Turn it on to imitate a platform. See `journal/run-waits.md`.
    /// In `resume`, give each worker the same mount point every time.
    #[arg(long, global = true)]
    same_paths: bool,
    // Gains a figure for what a watcher costs. It is off because the published figures have none.
    // Turn it on after changing how events are passed on. See `journal/inotify-by-replay.md`.
    /// In `resume` and `busy`, watch the first mount's whole tree with inotifywait, as an editor would.
    #[arg(long, global = true)]
    watch: bool,
    /// Keep the scratch directory, to look into a failure.
    #[arg(long, global = true)]
    keep: bool,
    /// Also write every figure to this file.
    #[arg(long, global = true)]
    json: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) workspace: workspace::Options,
    #[command(flatten)]
    store: store::Options,
    #[command(flatten)]
    crew: crew::Options,
    /// Where Tarn's mounts tell each other to connect.
    #[arg(skip)]
    advertise: Option<&'static str>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub(crate) enum Target {
    Tarn,
    /// Tarn with its log in a second store, which imitates S3 Express.
    FastLog,
    /// Tarn, with each step of `resume` or command of `tools` run by `tarn batch`.
    Batch,
    /// Tarn, with each worker of `resume` or `peak`, or command of `tools` or `bulk`, in a `tarn run` of its own.
    Run,
    /// The build given by --baseline.
    Baseline,
    /// A local directory that all workers share: never cold, and not durable at close.
    Disk,
    /// JuiceFS with its kernel caches off, and its metadata in a Redis with no added latency.
    Juicefs,
    /// The same with its default caches, which are not always fresh.
    JuicefsDefaults,
}

impl Target {
    pub(crate) fn is_tarn(self) -> bool {
        !matches!(self, Self::Disk | Self::Juicefs | Self::JuicefsDefaults)
    }

    /// Whether its commands are in runs.
    pub(crate) fn is_gated(self) -> bool {
        self == Self::Run
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Tarn => "tarn",
            Self::FastLog => "fast-log",
            Self::Batch => "batch",
            Self::Run => "run",
            Self::Baseline => "baseline",
            Self::Disk => "disk",
            Self::Juicefs => "juicefs",
            Self::JuicefsDefaults => "juicefs-defaults",
        }
    }
}

pub(crate) struct Testbed {
    pub(crate) targets: Vec<Target>,
    pub(crate) workspace: Workspace,
    pub(crate) user: User,
    /// A copy of this program that `user` can reach.
    pub(crate) program: PathBuf,
    pub(crate) crew: Crew,
    pub(crate) store: Store,
    /// The second store, if the target `fast-log` is among those measured.
    log_store: Option<Store>,
    pub(crate) figures: Figures,
    options: Options,
    machine: Machine,
    scratch: PathBuf,
    names_given: AtomicUsize,
    generated: Mutex<Option<PathBuf>>,
    metadata_servers: Mutex<Vec<Daemon>>,
}

impl Testbed {
    /// Runs `benchmark` and reports what it measured, even if it then failed.
    pub(crate) fn measure(options: Options, benchmark: impl Fn(&Self) -> Result<()>) -> Result<()> {
        let scratch = tempfile::Builder::new()
            .prefix("tarn-bench-")
            .permissions(fs::Permissions::from_mode(0o755))
            .disable_cleanup(options.keep)
            .tempdir_in(&options.scratch)?;
        let path = scratch.path().canonicalize()?;
        match options.keep {
            true => eprintln!("keeping {}", path.display()),
            false => leftovers::add(Leftover::Directory(path.clone())),
        }
        options.occupy.map(occupation::occupy_cores).transpose()?;
        let testbed = Self::start(options, path)?;
        let outcome = benchmark(&testbed);
        if let (Err(_), Ok(log)) = (&outcome, fs::read_to_string(testbed.tarn_log())) {
            let lines: Vec<_> = log.lines().collect();
            let tail = &lines[lines.len().saturating_sub(20)..];
            eprintln!("The end of the mounts' log:\n{}", tail.join("\n"));
            let kept = testbed.scratch.with_extension("log");
            if fs::write(&kept, &log).is_ok() {
                eprintln!("All of it is in {}", kept.display());
            }
        }
        if testbed.crew.leads() {
            testbed.report(&outcome)?;
        }
        outcome
    }

    fn start(options: Options, scratch: PathBuf) -> Result<Self> {
        let needs_store = options.targets.iter().any(|&target| target != Target::Disk);
        let tarn = needs_store.then(|| options.binary(Target::Tarn)).transpose()?;
        let crew = Crew::assemble(&options.crew)?;
        let needs_log = options.targets.contains(&Target::FastLog);
        ensure!(!needs_log || crew.hosts == 1, "the target `fast-log` runs on one host only");
        let log_store = tarn.as_deref().filter(|_| needs_log);
        let log_store = log_store.map(|tarn| Store::for_fast_logs(tarn, &scratch)).transpose()?;
        let (user, program) = (User::with_id(options.user), scratch.join("tarn-bench"));
        user.require_access(&scratch)?;
        // By another process, since a child of ours that still had it open would keep it from being run.
        output(Command::new("install").arg(env::current_exe()?).arg(&program))?;
        Ok(Self {
            user,
            program,
            log_store,
            targets: options.targets.clone(),
            workspace: options.workspace.describe(),
            store: Store::start(&options.store, crew.host, tarn.as_deref(), &scratch)?,
            crew,
            figures: Figures::default(),
            options,
            machine: Machine::note()?,
            scratch,
            names_given: AtomicUsize::new(0),
            generated: Mutex::default(),
            metadata_servers: Mutex::default(),
        })
    }

    fn report(&self, outcome: &Result<()>) -> Result<()> {
        print!("{}", self.figures.tables());
        println!("{}", self.machine.describe()?);
        if outcome.is_ok() {
            println!("Every answer was right.");
        }
        self.save(outcome.as_ref().err().map(|error| format!("{error:#}")))
    }

    /// Saves the figures so far, so that a run that is killed does not take them with it.
    pub(crate) fn save_progress(&self) -> Result<()> {
        if self.crew.leads() { self.save(Some("it did not finish".into())) } else { Ok(()) }
    }

    fn save(&self, error: Option<String>) -> Result<()> {
        let Some(path) = &self.options.json else { return Ok(()) };
        let report = serde_json::json!({
            "command": env::args().collect::<Vec<_>>(),
            "error": error,
            "tarn": self.options.binary(Target::Tarn)?,
            "baseline": self.options.baseline,
            "machine": self.machine.describe()?,
            "user": self.user.id(),
            "store": self.store.settings(),
            "workspace": self.workspace,
            "figures": self.figures.summaries(),
        });
        fs::write(path, format!("{report:#}\n")).with_context(|| format!("cannot write {path:?}"))
    }

    /// A path in the scratch directory that has not been used before.
    pub(crate) fn fresh_path(&self, purpose: &str) -> PathBuf {
        self.scratch.join(format!("{purpose}-{}", self.names_given.fetch_add(1, Ordering::Relaxed)))
    }

    /// The workspace on the local disk, generated on first use.
    pub(crate) fn workspace_source(&self) -> Result<PathBuf> {
        let mut generated = self.generated.lock();
        if generated.is_none() {
            eprintln!("generating a workspace of {} files", self.workspace.files);
            let path = self.fresh_path("workspace");
            self.workspace.generate(&path)?;
            self.user.give(&path)?;
            *generated = Some(path);
        }
        Ok(generated.clone().expect("just generated"))
    }

    /// Where all of Tarn's mounts log.
    pub(crate) fn tarn_log(&self) -> PathBuf {
        self.scratch.join("tarn.log")
    }

    /// This program, as `target` runs its commands on the mount at `root`.
    pub(crate) fn this_program(&self, target: Target, root: &Path) -> Result<Command> {
        let mut words = self.wrapper(target, root, self.user)?;
        words.push(self.program.to_string_lossy().into());
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]);
        Ok(command)
    }

    /// This program's `subcommand`, with what it needs to join `volume` by itself.
    pub(crate) fn join_directly(&self, subcommand: &str, volume: &Volume) -> Result<Command> {
        let mut command = Command::new(env::current_exe()?);
        command.envs(self.store.environment()).args([subcommand, "--url", &volume.location]);
        command.args(self.options.advertise.map(|host| format!("--advertise={host}")));
        Ok(command)
    }

    /// The words that `target` puts before each command of `user`.
    pub(crate) fn wrapper(&self, target: Target, root: &Path, user: User) -> Result<Vec<String>> {
        match target.is_gated() || target == Target::Batch {
            true => self.deferring_wrapper(target, root, user),
            false => Ok(user.prefix()),
        }
    }

    /// The words that spare a command's closes their wait: a run for such a target, and else a batch.
    pub(crate) fn deferring_wrapper(
        &self,
        target: Target,
        root: &Path,
        user: User,
    ) -> Result<Vec<String>> {
        let binary = self.options.binary(target)?.canonicalize()?;
        let verb = if target.is_gated() { "run" } else { "batch" };
        let mut words =
            Vec::from([&binary.to_string_lossy(), verb, &root.to_string_lossy()].map(String::from));
        match target.is_gated() {
            true => words.extend(user.run_option().into_iter().chain(["--".into()])),
            false => words.extend(["--".into()].into_iter().chain(user.prefix())),
        }
        Ok(words)
    }

    /// The target's own program, with the store's address and keys in its environment.
    fn command(&self, target: Target) -> Result<Command> {
        let mut command = Command::new(self.options.binary(target)?);
        command.envs(self.store.environment());
        command.envs(self.log_store.iter().map(|log| ("TARN_LOG_ENDPOINT_URL", &log.endpoint)));
        Ok(command)
    }
}

impl Options {
    /// For a benchmark whose own calls are most of its load.
    pub(crate) fn without_user(self) -> Self {
        Self { user: 0, ..self }
    }

    fn binary(&self, target: Target) -> Result<PathBuf> {
        match target {
            Target::Juicefs | Target::JuicefsDefaults => Ok(self.juicefs.clone()),
            Target::Baseline => self.baseline.clone().context("`baseline` needs --baseline PATH"),
            _ => match &self.tarn {
                Some(path) => Ok(path.clone()),
                None => Ok(env::current_exe()?.with_file_name("tarn")),
            },
        }
    }
}
