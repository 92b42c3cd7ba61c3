//! One mount: its own process, with an empty cache of its own.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::{Target, Testbed, Volume, WorkersAgent};
use crate::leftovers::{self, Leftover};
use crate::process::{Daemon, output, wait_until};

const JUICEFS_UNCACHED: [&str; 3] = ["--attr-cache=0", "--entry-cache=0", "--dir-entry-cache=0"];

/// Dropping a mount without `unmount` kills it, as a crash of its machine would.
pub(crate) struct Mount {
    pub(crate) root: PathBuf,
    /// From the start of the mount command until the mount was usable.
    pub(crate) took: Duration,
    /// The local disk has none.
    pub(crate) daemon: Option<Daemon>,
    /// Where it serves Prometheus metrics, if it does.
    metrics: Option<SocketAddr>,
    watcher: Option<Daemon>,
    unmount: Option<Command>,
    /// Holds the mount point and the cache. Kept after a crash only under `--keep`.
    home: Option<PathBuf>,
}

/// How many requests of one kind took at most so long.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Bucket {
    pub(crate) operation: String,
    pub(crate) limit_us: u64,
    pub(crate) count: u64,
}

impl Bucket {
    fn parse(line: &str) -> Option<Self> {
        let label = |name| line.split_once(&format!("{name}=\""))?.1.split('"').next();
        Some(Self {
            operation: label("operation")?.into(),
            limit_us: (label("le")?.parse::<f64>().ok()? * 1e6).round() as u64,
            count: line.rsplit(' ').next()?.parse().ok()?,
        })
    }
}

impl Testbed {
    pub(crate) fn mount(&self, volume: &Volume) -> Result<Mount> {
        match volume.target {
            Target::Disk => {
                ensure!(Path::new(&volume.location).exists(), "hosts cannot share a local disk");
                Ok(Mount::at(volume.location.clone().into()))
            }
            Target::Juicefs => self.mount_juicefs(&volume.location, &JUICEFS_UNCACHED),
            Target::JuicefsDefaults => self.mount_juicefs(&volume.location, &[]),
            _ => self.mount_tarn(volume, self.fresh_path("mount"), &[]),
        }
    }

    /// The same, for a volume that has one mount at a time. If it is Tarn's, that is always at the
    /// same path, as on a platform's workers, and can tell its [`Mount::kernel_requests`].
    pub(crate) fn mount_alone(&self, volume: &Volume) -> Result<Mount> {
        if !volume.target.is_tarn() {
            return self.mount(volume);
        }
        let home = self.scratch.join(format!("mount-{}", volume.name));
        // The earliest builds serve no metrics.
        if !output(self.command(volume.target)?.args(["mount", "--help"]))?
            .contains("--metrics-listen")
        {
            return self.mount_tarn(volume, home, &[]);
        }
        self.mount_with_metrics(volume, home)
    }

    fn mount_with_metrics(&self, volume: &Volume, home: PathBuf) -> Result<Mount> {
        // Few other sockets use this loopback address, so the port stays free.
        let address = TcpListener::bind("127.0.84.1:0")?.local_addr()?;
        let mut mount = self.mount_tarn(volume, home, &[format!("--metrics-listen={address}")])?;
        mount.metrics = Some(address);
        Ok(mount)
    }

    /// Gives a private copy of a volume on the local disk at once, by way of overlayfs. That needs root.
    pub(crate) fn mount_overlay(&self, volume: &Volume) -> Result<Mount> {
        let home = self.fresh_path("mount");
        let [root, upper, work] = ["root", "upper", "work"].map(|name| home.join(name));
        [&root, &upper, &work].into_iter().try_for_each(fs::create_dir_all)?;
        // The overlay's root has this directory's owner.
        std::os::unix::fs::chown(&upper, Some(self.user.id()), None)?;
        let (lower, upper, work) = (&volume.location, upper.display(), work.display());
        // Without `volatile`, every unmount would sync the whole disk.
        let layers = format!("lowerdir={lower},upperdir={upper},workdir={work},volatile");
        leftovers::add(Leftover::Mount(root.clone()));
        output(Command::new("mount").args(["-t", "overlay", "overlay", "-o", &layers]).arg(&root))?;
        let mut mount = Mount::at(root);
        // It has no daemon to wait for, so dropping it detaches it.
        (mount.unmount, mount.home) = (Some(Command::new("umount")), Some(home));
        Ok(mount)
    }

    /// A volume on the local disk that is `volume` after `change`. It can be mounted only as an overlay.
    pub(crate) fn add_layer(
        &self,
        volume: &Volume,
        change: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<Volume> {
        let mut mount = self.mount_overlay(volume)?;
        change(&mount.root)?;
        let layer = mount.home.take().expect("an overlay has a home").join("upper");
        Ok(Volume {
            location: format!("{}:{}", layer.display(), volume.location),
            ..volume.clone()
        })
    }

    /// The same as `mount`, for one worker of several. Under `--watch`, the first gets a watcher.
    pub(crate) fn mount_worker(&self, volume: &Volume, index: usize) -> Result<Mount> {
        self.mount_metered(volume, index, false)
    }

    /// The same. One of Tarn's that `is_metered` can tell its [`Mount::request_times`].
    pub(crate) fn mount_metered(
        &self,
        volume: &Volume,
        index: usize,
        is_metered: bool,
    ) -> Result<Mount> {
        let home = || match self.options.same_paths {
            true => self.scratch.join(format!("mount-{}-{index}", volume.name)),
            false => self.fresh_path("mount"),
        };
        let mut mount = match volume.target.is_tarn() {
            true if is_metered => self.mount_with_metrics(volume, home())?,
            true => self.mount_tarn(volume, home(), &[])?,
            false => self.mount(volume)?,
        };
        if self.options.watch && index == 0 {
            let mut command = Command::new("inotifywait");
            command.args(["-mrq", "-e", "create,delete,move,modify,attrib,close_write"]);
            mount.watcher = Some(Daemon::spawn(command.arg(&mount.root).stdout(Stdio::null()))?);
        }
        Ok(mount)
    }

    /// The same as `mount`, for one of Tarn's, with a `cache` that other mounts use too.
    pub(crate) fn mount_sharing(&self, volume: &Volume, cache: &Path) -> Result<Mount> {
        self.mount_tarn_as(volume, self.fresh_path("mount"), Some(cache), |_| {})
    }

    /// Forks a snapshot of `template` and mounts that, through `agent`. Earlier builds need two commands.
    pub(crate) fn start_fork(
        &self,
        template: &Volume,
        snapshot: &str,
        agent: &WorkersAgent,
    ) -> Result<(Volume, Mount)> {
        let (fork, flag) = match template.target {
            Target::Baseline => (self.fork_snapshot(template, snapshot)?, None),
            _ => (
                self.name_fork(template),
                Some(format!("--fork-of={}@{snapshot}", template.location)),
            ),
        };
        let adjust =
            |command: &mut Command| _ = command.args(flag).env("TARN_AGENT", &agent.socket);
        let mount =
            self.mount_tarn_as(&fork, self.fresh_path("mount"), Some(&agent.cache), adjust)?;
        Ok((fork, mount))
    }

    fn mount_tarn(&self, volume: &Volume, home: PathBuf, flags: &[String]) -> Result<Mount> {
        let cache = self.options.shared_cache.as_deref();
        self.mount_tarn_as(volume, home, cache, |command| _ = command.args(flags))
    }

    fn mount_tarn_as(
        &self,
        volume: &Volume,
        home: PathBuf,
        shared_cache: Option<&Path>,
        adjust: impl FnOnce(&mut Command),
    ) -> Result<Mount> {
        let mut unmount = self.command(volume.target)?;
        unmount.arg("umount");
        self.mount_with(home, unmount, |root, cache| {
            let pid_file = cache.with_file_name("pid");
            let cache = shared_cache.unwrap_or(cache);
            let mut command = self.command(volume.target)?;
            command.env("AWS_ENDPOINT_URL", &volume.endpoint);
            command.args(["mount", &volume.location]).arg(root);
            command.arg("--cache-dir").arg(cache).arg("--pid-file").arg(&pid_file);
            command.arg("--log-file").arg(self.tarn_log());
            adjust(&mut command);
            command.args(self.options.advertise.map(|host| format!("--advertise={host}")));
            if volume.target != Target::Baseline {
                command.args(&self.options.mount_flags);
            }
            output(&mut command)?;
            Daemon::adopt(fs::read_to_string(pid_file)?.trim().parse()?)
        })
    }

    /// Times `start`, which is given a mount point and an empty cache directory in `home`.
    pub(super) fn mount_with(
        &self,
        home: PathBuf,
        mut unmount: Command,
        start: impl FnOnce(&Path, &Path) -> Result<Daemon>,
    ) -> Result<Mount> {
        let mut mount = Mount::at(home.join("root"));
        // Under `--keep`, an earlier mount may have left its cache.
        _ = fs::remove_dir_all(&home);
        fs::create_dir_all(&mount.root)?;
        unmount.arg(&mount.root);
        mount.unmount = Some(unmount);
        mount.home = (!self.options.keep).then(|| home.clone());
        leftovers::add(Leftover::Mount(mount.root.clone()));
        let started = Instant::now();
        mount.daemon = Some(start(&mount.root, &home.join("cache"))?);
        mount.took = started.elapsed();
        Ok(mount)
    }
}

impl Mount {
    fn at(root: PathBuf) -> Self {
        let (daemon, metrics, watcher, unmount, home) = Default::default();
        Self { root, took: Duration::ZERO, daemon, metrics, watcher, unmount, home }
    }

    /// The processor time that its daemon has used, if it has one.
    pub(crate) fn cpu_seconds(&self) -> Result<Option<f64>> {
        self.daemon.as_ref().map(Daemon::cpu_seconds).transpose()
    }

    /// How many of the kernel's requests its daemon has answered, if it serves metrics.
    pub(crate) fn kernel_requests(&self) -> Result<Option<u64>> {
        let Some(metrics) = self.scrape()? else { return Ok(None) };
        let counts = metrics.lines().filter(|it| it.starts_with("tarn_operation_seconds_count"));
        Ok(counts.map(|line| line.rsplit(' ').next()?.parse::<u64>().ok()).sum())
    }

    /// How long its daemon has taken over those requests, if it serves metrics.
    pub(crate) fn request_times(&self) -> Result<Vec<Bucket>> {
        let metrics = self.scrape()?.unwrap_or_default();
        let lines = metrics.lines().filter(|it| it.starts_with("tarn_operation_seconds_bucket"));
        lines
            .map(|line| Bucket::parse(line).with_context(|| format!("unreadable: {line}")))
            .collect()
    }

    fn scrape(&self) -> Result<Option<String>> {
        let Some(address) = self.metrics else { return Ok(None) };
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let mut reply = agent.get(format!("http://{address}/metrics")).call()?;
        Ok(Some(reply.body_mut().read_to_string()?))
    }

    /// Unmounts them all at once.
    pub(crate) fn unmount_all(mounts: Vec<Self>) -> Result<()> {
        std::thread::scope(|scope| {
            let threads =
                Vec::from_iter(mounts.into_iter().map(|one| scope.spawn(|| one.unmount())));
            threads.into_iter().try_for_each(|thread| thread.join().expect("a thread panicked"))
        })
    }

    /// Kills them all at once, so that none outlives another to take over from it.
    pub(crate) fn crash_all(mut mounts: Vec<Self>) {
        mounts.iter_mut().for_each(|mount| mount.daemon = None);
    }

    /// Unmounts cleanly, and waits for the daemon to exit.
    pub(crate) fn unmount(mut self) -> Result<()> {
        ensure!(self.watcher.take().is_none_or(|it| it.is_running()), "the watcher has failed");
        let (Some(command), Some(daemon)) = (&mut self.unmount, &self.daemon) else {
            return Ok(());
        };
        // A program that has just exited can keep it busy, and older builds do not wait for that.
        wait_until("the mount is idle", || match output(command) {
            Err(error) if error.to_string().contains("is in use") => Ok(false),
            outcome => outcome.map(|_| true).context("cannot unmount"),
        })?;
        wait_until("the daemon exits", || Ok(!daemon.is_running()))?;
        self.unmount = None;
        Ok(())
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        self.daemon = None;
        if self.unmount.is_some() {
            leftovers::detach(&self.root);
        }
        leftovers::forget(&Leftover::Mount(self.root.clone()));
        if let Some(home) = &self.home {
            _ = fs::remove_dir_all(home);
        }
    }
}
