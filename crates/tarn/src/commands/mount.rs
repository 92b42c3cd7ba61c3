//! `tarn mount`

mod attendant;
mod forking;
mod heir;
mod renewal;

use std::convert::Infallible;
use std::env;
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use bytesize::ByteSize;
use futures::future::OptionFuture;
use futures::{FutureExt, TryFutureExt};
use rustix::fs::{Mode, fchmod};
use rustix::process::geteuid;
use rustix::thread::{CapabilitySet, capabilities};
use sd_notify::NotifyState;
use serde_json::json;
use tarn_api::Kind;
use tarn_api::{Agent, MountRequest, RootOptions};
use tarn_chunks::default_disk_bytes;
use tarn_cloud::{KEY_VARIABLE, StoreConfig, VolumeUrl};
use tarn_estate::Estate;
use tarn_format::{Head, tagged};
use tarn_fs::{Filesystem, Options};
use tarn_fuse::{Bequest, Deposit, Lack, Mount, MountOptions};
use tarn_store::{Store, StoreError};
use tarn_system::TlsNetwork;
use tarn_volume::{Hold, Writing, check_at_rest, first_contact, guarded_path};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use self::forking::Forking;
use self::renewal::Renewal;
use crate::control::{Control, socket_folder};
use crate::daemon::{self, Parent};
use crate::failure::Failure;
use crate::mount_point::{self, outside};
use crate::observer::Observer;
use crate::output::Format;
use crate::pid_file::PidFile;
use crate::succession::{self, Particulars, Succession, trial};
use crate::volume::{MountedSnapshot, NetworkArgs, Volume};
use crate::{idle, keys, metrics, runtime, when};

pub(super) const ROOT_CACHE_DIR: &str = "/var/cache/tarn";

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tarn mount s3://workspaces/ws-42 /mnt/ws-42
  tarn mount s3://workspaces/ws-43 /mnt/ws-43 --fork-of s3://workspaces/template@v7
  tarn mount s3://workspaces/ws-42 /mnt/ws-42 --listen 0.0.0.0:7400 --advertise worker-7
  tarn mount s3://workspaces/ws-42 /mnt/ws-42 --foreground --metrics-listen 127.0.0.1:9400")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME, or to read it as it was, s3://BUCKET/VOLUME@NAME or @TIME
    url: VolumeUrl,
    /// Where to mount it
    dir: PathBuf,
    /// Make the volume too, as a fork of this snapshot, point or volume
    #[arg(long, value_name = "URL", conflicts_with = "read_only")]
    fork_of: Option<VolumeUrl>,
    /// Where to cache what is read [default: /var/cache/tarn, or ~/.cache/tarn]
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The most to keep there, in bytes or as in 500MB or 2GiB; 0 caches in memory alone [default: up to a quarter of that disk]
    #[arg(long, value_name = "SIZE")]
    cache_size: Option<ByteSize>,
    /// Write the daemon's process id here once the mount is usable
    #[arg(long, value_name = "FILE")]
    pid_file: Option<PathBuf>,
    /// Append the daemon's log here [default: /var/log/tarn.log, or ~/.local/state/tarn.log]
    #[arg(long, value_name = "FILE", conflicts_with = "foreground")]
    log_file: Option<PathBuf>,
    // Gains a daemon that a supervisor can own, and changes nothing else, so no gain was measured.
    // It is off so that `tarn mount` returns once the mount is usable. Turn it on under systemd or
    // in a container. No journal entry covers it.
    /// Serve from this process, and log to standard error
    #[arg(long, conflicts_with = "json")]
    foreground: bool,
    // Gains a mount that needs only keys that may read; no gain in speed was measured. It is off
    // because most mounts write, and because with such keys a mount takes no locks, and while it is
    // alone waits one or two requests for each operation. Turn it on for a machine that must not
    // change the volume. See `journal/visitors.md`.
    /// Refuse every change
    #[arg(long)]
    read_only: bool,
    // Saves the PUT that each close waits for: 30,000 files unpack in 12.4 to 18.9 s, by the
    // machine (`journal/earlier-figures.md`; that job was not timed without it). It is off because
    // a crash can then lose any closed file, an editor's saves included. Turn it on only if all
    // that the mount writes can be made again, and otherwise prefer `tarn batch`. See
    // `journal/batches.md`.
    /// Do not wait for the store in close(), so that only fsync() promises to survive a crash
    #[arg(long)]
    async_close: bool,
    // Cuts the main job on one mount from 3,386 PUTs to 929, and from $0.017 to $0.005. It is off
    // because that round then takes 38.4 s and not 27.7. Turn it on if requests cost more than the
    // wait, or the bucket is near its limit of requests. See `journal/racing-commits.md`, and
    // `journal/earlier-figures.md` for these figures.
    /// Never race copies of a commit: fewer PUTs, and a longer wait when closing many files in a row
    #[arg(long)]
    frugal: bool,
    // More let checkpoints and a mount's waiting calls run side by side, a gain that has not been measured
    // since a busy steward has had threads of its own. The default is 2 because an idle mount would keep
    // the extra threads too. Raise it if a daemon keeps both busy. See `journal/fan-out.md`.
    /// Threads for everything but the kernel's requests and a busy steward
    #[arg(long, value_name = "COUNT", default_value_t = runtime::FEW_THREADS)]
    #[arg(value_parser = clap::value_parser!(u8).range(2..=64))]
    threads: u8,
    // Spares work in runs an operator after any one stall, and a paused sandbox its shells. It is off because the
    // fourth promise has every fsync fail after a lapse. Turn it on for unattended workers. It records the daemon's
    // state as `--restart` does, since its sentinel may have to kill a paused daemon. See
    // `journal/rejoining-only-without-loss.md` and `journal/runs-and-lapses.md`.
    /// Write again after a lapse that has lost nothing or only the work of runs, once its lost locks are given up
    #[arg(long, conflicts_with = "read_only")]
    rejoin: bool,
    // Gains a mount that outlasts its daemon, in containers too. It is off because killing the daemon is how scripts end
    // a mount and free its locks, and because the daemon must then record its state as it goes. Turn it on wherever the
    // programs cannot simply be restarted. See `journal/replacing-a-daemon.md`.
    /// If the daemon is killed, start another under the same mount; lost writes from outside a run then need `tarn rejoin`
    #[arg(long)]
    restart: bool,
    // Gains containers with users of their own, as in pods with `hostUsers: false`. It is off because the kernel then leaves the
    // caller's ids out of its requests, so the daemon must ask for them each time, and can keep no table for `tarn preload`.
    // Turn it on for such containers. See `journal/id-mapped-mounts.md`.
    /// Allow id-mapped mounts to be made of this one, which takes Linux 6.15
    #[arg(long)]
    id_mapped: bool,
    // Gains a mount for writing without root, in a plain container, or before Linux 6.18. It is off because a killed
    // write can then be torn, and `sync` can return with nothing saved. Turn it on only where the mount is otherwise
    // refused. See `journal/best-effort-mounts.md`.
    /// Mount even without root or Linux 6.18; a killed write may then be torn, and sync() save nothing
    #[arg(long)]
    best_effort: bool,
    /// Always refused, with the reason. A trial for an upgrade gets the old daemon's arguments.
    #[arg(long, hide = true)]
    cached: bool,
    // Gains figures to alert on; neither gain nor cost was measured. It is off because the port has
    // no authentication, and each mount needs its own. Turn it on where Prometheus collects, at an
    // address that tenants cannot reach. No journal entry covers it; see `docs/monitoring.md`.
    /// Serve Prometheus metrics at http://ADDR/metrics, to anybody who can reach it
    #[arg(long, value_name = "ADDR")]
    metrics_listen: Option<SocketAddr>,
    #[command(flatten)]
    network: NetworkArgs,
    /// This process is the daemon that `tarn mount` started
    #[arg(long = daemon::FLAG, hide = true)]
    is_daemon: bool,
    #[command(flatten)]
    format: Format,
}

impl Args {
    fn mount_options(&self, volume: &Volume) -> MountOptions {
        let (source, is_snapshot) = (volume.url.clone(), volume.is_snapshot);
        let (read_only, allows_id_maps) = (self.read_only || is_snapshot, self.id_mapped);
        MountOptions {
            source,
            read_only,
            is_snapshot,
            allows_id_maps,
            is_best_effort: self.best_effort,
        }
    }
}

/// The same mount, for the agent to make.
fn request(args: &Args) -> Result<MountRequest, Failure> {
    let Args {
        read_only, async_close, frugal, rejoin, id_mapped, best_effort, metrics_listen, ..
    } = *args;
    let absolute = |path: &Option<PathBuf>| path.as_ref().map(std::path::absolute).transpose();
    let mut variables = StoreConfig::from_env().into_variables();
    if [&args.url].into_iter().chain(&args.fork_of).any(|url| url.volume().contains('@')) {
        variables.insert(when::ZONE_VARIABLE.to_owned(), when::own_zone());
    }
    variables.extend(env::var("RUST_LOG").ok().map(|filter| ("RUST_LOG".to_owned(), filter)));
    variables.extend(keys::as_text()?.map(|keys| (KEY_VARIABLE.to_owned(), keys)));
    Ok(MountRequest {
        url: args.url.to_string(),
        directory: mount_point::for_agent(&args.dir)?,
        has_key: variables.contains_key(KEY_VARIABLE),
        variables,
        options: tarn_api::Options {
            read_only,
            async_close,
            frugal,
            rejoin,
            id_mapped,
            best_effort,
            fork_of: args.fork_of.as_ref().map(VolumeUrl::to_string),
        },
        root_options: RootOptions {
            cache_dir: absolute(&args.cache_dir)?,
            cache_size: args.cache_size.map(|size| size.0),
            pid_file: absolute(&args.pid_file)?,
            log_file: absolute(&args.log_file)?,
            threads: Some(args.threads).filter(|count| *count != runtime::FEW_THREADS),
            listen: args.network.listen.map(|ports| ports.to_string()),
            advertise: args.network.advertise.clone(),
            metrics_listen,
        },
    })
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    if args.cached {
        return Err(Failure::new("--cached has been withdrawn, since it could lose writes")
            .hint("Mount without it. A mount that has it must be unmounted first."));
    }
    if let Some(outcome) = trial::undergo_if_asked() {
        return outcome;
    }
    // There every address is local, so it would take other machines' mounts for dead neighbours.
    if tarn_gate::is_member() {
        return Err(
            Failure::new("cannot mount inside a run").hint("Mount first, and then start the run.")
        );
    }
    if !args.foreground && !args.is_daemon {
        match Agent::from_env() {
            Some(agent) => agent.mount(request(&args)?).map_err(Failure)?,
            None => daemon::start(args.log_file.as_deref())?,
        }
        let json = json!({ "url": args.url.to_string(), "directory": args.dir.to_string_lossy() });
        return args.format.confirm(json, []);
    }
    // A cache or a log that meets a limit on file sizes then fails to grow, and no more.
    // SAFETY: ignoring a signal runs no code.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    let (deposit, attended) = (Deposit::inherit(), env::var(succession::ATTENDANT).ok());
    if deposit.is_some() || attended.is_some() {
        // It has been started by a descriptor, and named after that.
        let _ = rustix::thread::set_name(c"tarn");
    }
    if let Some(device) = attended {
        return runtime::until_exit(1, async { attendant::attend(device, stop_signal()?).await });
    }
    let mut parent = Parent::new(args.is_daemon && deposit.is_none());
    let outcome = runtime::until_exit(args.threads, serve(&args, deposit, &mut parent));
    outcome.inspect_err(|failure| parent.report_failure(failure))
}

async fn serve(args: &Args, deposit: Option<Deposit>, parent: &mut Parent) -> Result<(), Failure> {
    let cannot_mount = |failure: Failure| failure.during(format!("cannot mount {}", args.url));
    let mut stop = pin!(stop_signal().map_err(cannot_mount)?);
    parent.adopt_keys()?;
    let is_heir = deposit.is_some();
    let started = start(args, deposit.as_ref().map(Deposit::try_clone).transpose()?).await;
    // The next heir would not know that this one was asked to stop.
    let is_last = started.is_err() && stop.as_mut().now_or_never().is_some();
    deposit.filter(|_| is_last).inspect(Deposit::give_up);
    let Started {
        mount,
        filesystem,
        store,
        control,
        metrics,
        pid_file,
        hold,
        bequest,
        forking,
        mut renewal,
    } = started.map_err(cannot_mount)?;
    let (entry, directory) = (mount.entry().clone(), mount.entry().directory.clone());
    // If the mount was cleared away after the kill, the file may be its replacement's by now.
    let pid_file = pid_file.filter(|_| !is_heir || mount.place().is_connected());
    let serving = match mount.serve(filesystem.clone(), &socket_folder(entry.owner)).await {
        // The writer and the mount are left to the next heir.
        Err(error) if is_heir => {
            filesystem.succession.estate().stop();
            return Err(cannot_mount(error.into()));
        }
        serving => serving,
    };
    let untold_losses = serving.as_ref().ok().map(|serving| serving.untold_losses());
    let served = async {
        let serving = serving?;
        let succession = Succession {
            testator: serving.testator(),
            bequest: bequest.into(),
            mount: entry,
            restarts: args.restart,
            rejoins: args.rejoin,
            is_in_foreground: (args.foreground || std::process::id() == 1) && !is_heir,
        };
        let observer = Observer::new(filesystem.clone(), store.clone(), serving.gauges());
        control.open_to(observer.clone());
        // Each thread's heap would otherwise keep as much as it has ever held.
        tokio::spawn(serving.bound_inodes(|| idle::return_freed_pages(|| {})));
        tokio::spawn(idle::give_back_memory(
            filesystem.clone(),
            observer.clone(),
            serving.shedder(),
        ));
        if let Some(listener) = metrics {
            tokio::spawn(metrics::serve(listener, args.url.clone(), observer));
        }
        let provided = succession.provide_for_kill().await.map_err(Failure::from);
        match provided.and_then(|()| pid_file.as_ref().map_or(Ok(()), PidFile::write)) {
            Err(failure) if is_heir => tracing::error!("{failure}"),
            outcome => outcome?,
        }
        tracing::info!(volume = %args.url, ?directory, "mounted");
        parent.report_ready();
        tell_systemd(NotifyState::Ready);
        let orders = async {
            OptionFuture::from(forking.clone().map(|it| it.see_through(&filesystem))).await;
            let renew = async |keys| renewal.take(keys, &succession).await;
            control.serve_orders(async |it| succession.upgrade(it).await, renew).await
        };
        let stop = async {
            tokio::select! {
                () = stop => {}
                never = orders => match never {},
            }
        };
        tokio::select! {
            () = serving.until(stop) => {}
            never = keep(hold.as_ref()) => match never {},
        }
        tell_systemd(NotifyState::Stopping);
        Ok(())
    };
    let served = served.await.map_err(cannot_mount);

    let saved = filesystem.unmount().await.map_err(|_| {
        Failure::new(format!("{} is unmounted, but some changes could not be saved", args.url))
            .hint("Whatever close or fsync confirmed is stored, though perhaps only in the volume's fast log, \
             if it has one. The mount's log has the reason.")
    });
    let saved = saved.and_then(|()| {
        check_at_rest(&store)
            .map_err(|error| Failure::from(error).during(format!("{} is unmounted", args.url)))
    });
    let saved = saved.and_then(|()| {
        let inodes = untold_losses.map(|list| list()).unwrap_or_default();
        inodes.iter().for_each(|ino| {
            tracing::error!("inode {ino} has lost writes, and no call has said so")
        });
        let Some(first) = inodes.first() else { return Ok(()) };
        Err(Failure::new(format!(
            "{} is unmounted, but some writes had been lost, and no call had said so",
            args.url
        ))
        .hint(format!(
            "`find DIR -inum {first}` names one such file, and the mount's log lists them all."
        )))
    });
    let saved = match forking.and_then(Forking::failure) {
        Some(failure) => {
            Err(failure.during(format!("{} is unmounted, and was never stored", args.url)))
        }
        None => saved,
    };
    if let Some(hold) = hold
        && let Err(error) = hold.release().await
    {
        tracing::warn!(
            "if this snapshot is deleted, its space returns only with `tarn gc`: {error}"
        );
    }
    let usage = filesystem.vitals().store;
    tracing::info!(
        volume = %args.url,
        ?directory,
        saved = saved.is_ok(),
        writes = usage.puts,
        reads = usage.gets,
        background_reads = usage.background_gets,
        throttled = usage.throttled,
        "unmounted"
    );
    if let Some(pid_file) = pid_file {
        pid_file.remove();
    }
    control.announce_exit(&saved).await;
    served.and(saved)
}

async fn keep(hold: Option<&Hold>) -> Infallible {
    if let Some(hold) = hold {
        let why = hold.keep().await;
        tracing::error!("this mount was silent for too long, and its snapshot has gone: {why}");
    }
    std::future::pending().await
}

struct Started {
    mount: Mount,
    filesystem: Arc<Filesystem>,
    store: Store,
    control: Control,
    metrics: Option<TcpListener>,
    pid_file: Option<PidFile>,
    /// On the snapshot, if that is what is mounted and these keys may write.
    hold: Option<Hold>,
    bequest: Bequest,
    forking: Option<Forking>,
    renewal: Renewal,
}

/// All that a daemon needs of its machine.
struct Prepared {
    volume: Volume,
    mount: Mount,
    control: Control,
    network: TlsNetwork,
    metrics: Option<TcpListener>,
    pid_file: Option<PidFile>,
    cache_dir: Option<PathBuf>,
    parking: Option<File>,
    estate: Estate,
    /// What an earlier daemon has found.
    may_store: Option<bool>,
    snapshot: Option<MountedSnapshot>,
}

/// Root's mount admits every user, so its daemon must be able to go wherever they can. Otherwise it could not follow a
/// directory that another mount moves into somebody's private one, and that directory's lock could get two holders.
fn require_right_to_search() -> Result<(), Failure> {
    let searching = CapabilitySet::DAC_READ_SEARCH | CapabilitySet::DAC_OVERRIDE;
    let held = capabilities(None).map_err(io::Error::from)?.effective;
    if geteuid().is_root() && !held.intersects(searching) {
        return Err(Failure::new("this root may not search other users' directories")
            .hint("Give the daemon CAP_DAC_READ_SEARCH or CAP_DAC_OVERRIDE."));
    }
    Ok(())
}

/// Whatever can go wrong on this machine does so before the volume is touched.
async fn prepare(args: &Args) -> Result<Prepared, Failure> {
    require_right_to_search()?;
    let volume = match args.fork_of {
        Some(_) => Volume::at(&args.url)?,
        None => Volume::or_snapshot_at(&args.url).await?,
    };
    let options = args.mount_options(&volume);
    let (directory, lock) = mount_point::prepare(&args.dir)?;
    let config = StoreConfig::from_env();
    for file in [config.files_of_keys(), config.for_fast_log().files_of_keys()].concat() {
        outside(&directory, &file)?;
    }
    let cache_dir = match args.cache_dir.clone().or_else(default_cache_dir) {
        Some(path) if args.cache_size != Some(ByteSize(0)) => {
            hold_cache_dir(&outside(&directory, &path)?)
        }
        _ => None,
    };
    let (twins, parking) = scratch_files(cache_dir.as_deref(), &options);
    let pid_file = args.pid_file.as_ref().map(|path| outside(&directory, path)).transpose()?;
    let pid_file = pid_file.map(PidFile::at).transpose()?;
    let metrics = match args.metrics_listen {
        Some(address) => Some(metrics::listen(address).await?),
        None => None,
    };
    // A daemon should keep no directory busy.
    env::set_current_dir("/")?;

    let mount = Mount::attach(&directory, options, twins).map_err(|error| {
        match Lack::behind(&error) {
            Some(lack) => Failure::new(lack.to_string()).hint(
                "Mount as root on the host, with Linux 6.18 or later. Or pass --read-only, or --best-effort, \
                 with which a killed write may be torn and only fsync and close are sure to save.",
            ),
            None => Failure::at(&directory, error).hint(
                "Mounting needs /dev/fuse, and either root or fusermount3 and a directory of your own.",
            ),
        }
    })?;
    let control = Control::listen(mount.place())?;
    drop(lock);
    let network = volume.listen(&args.network).await?;
    let (estate, may_store, snapshot) = Default::default();
    Ok(Prepared {
        volume,
        mount,
        control,
        network,
        metrics,
        pid_file,
        cache_dir,
        parking,
        estate,
        may_store,
        snapshot,
    })
}

async fn start(args: &Args, deposit: Option<Deposit>) -> Result<Started, Failure> {
    let mut bequest = Bequest::new(StoreConfig::environment_for_heir());
    let parent_url = args.fork_of.as_ref().filter(|_| deposit.is_none());
    let prepared = match deposit {
        Some(deposit) => heir::prepare(args, deposit).await?,
        None => prepare(args).await?,
    };
    let Prepared { mut volume, mount, control, network, metrics, pid_file, cache_dir, .. } =
        prepared;
    let (port, presence) = network.sockets();
    bequest.add(succession::CONTROL, control.socket())?;
    bequest.add(succession::PORT, port)?;
    bequest.add(succession::PRESENCE, presence)?;
    metrics.iter().try_for_each(|it| bequest.add(succession::METRICS, it))?;
    cache_dir
        .iter()
        .try_for_each(|it| bequest.add(succession::CACHE, succession::open_path(it)?))?;

    let MountOptions { read_only, is_snapshot, .. } = args.mount_options(&volume);
    if args.frugal {
        volume.store = volume.store.frugal();
    }
    let executor = crate::will::executor(mount.will()?, volume.url.clone());
    let address = network.first_address();
    let begin = |parent_url| {
        let mount = (&volume, tarn_host::Network::address(&network));
        Forking::begin((parent_url, &args.url), mount, cache_dir.as_deref())
    };
    let forking = OptionFuture::from(parent_url.map(begin)).await.transpose()?.flatten();
    let bytes_in =
        |path: &Path| args.cache_size.map_or_else(|| default_disk_bytes(path), |it| it.0);
    let mut setup = volume.setup_on(network, cache_dir.map(|path| (path.clone(), bytes_in(&path))));
    setup.is_errand = false;
    let (mut hold, mut snapshot) = (None, None);
    if is_snapshot {
        hold = match prepared.snapshot {
            Some(inherited) => inherited.hold_on(&setup.store)?,
            None => Hold::take(&mut setup.store).await?,
        };
        // It never changes, so its mounts need neither a steward nor each other.
        setup.store.fix_head();
        snapshot = Some(MountedSnapshot::of(&setup.store, hold.as_ref()).await?);
        setup.may_store = false;
    } else if let Some(may_store) = prepared.may_store {
        setup.may_store = may_store;
    } else if read_only {
        let (may_store, head) = first_contact(&setup.store, may_store).await?;
        // Its locks need a steward, which would raise the level. Merely reading a volume must not do that.
        if let Some(head) = head.filter(|head| may_store && head.level.is_outdated()) {
            let (level, raised) = (head.level, head.raised_level());
            return Err(Failure::of(Kind::Refused, format!("it is at level {level}, and a read-only mount does not raise it"))
                .hint(format!("Once no earlier release needs it, run `tarn level URL --raise {raised}`. Or use keys that may only read.")));
        }
        setup.may_store = may_store;
    }
    let options =
        Options { read_only, async_close: args.async_close, rejoin: args.rejoin && !read_only };
    let store = setup.store.clone();
    let writing = match &hold {
        Some(hold) => Writing::Pin(hold.to_parts().0),
        None if setup.may_store => Writing::Volume,
        None => Writing::Nothing,
    };
    let renewal = Renewal::new(store.clone(), writing);
    let pid_path = pid_file.as_ref().map(|PidFile(path)| &**path);
    let mut particulars =
        Particulars::new(mount.identity(), pid_path, address, setup.may_store, snapshot);
    let mounting = Filesystem::mount_with(setup, options, prepared.estate).map_err(Failure::from);
    let filesystem = match &forking {
        Some(forking) => forking.beside(mounting).await?,
        None => mounting.await?,
    };
    particulars.data_keys = Some(store.keychain().learnt());
    bequest.particulars = tagged::encode(&particulars);
    filesystem.leave_will_with(executor);
    prepared.parking.into_iter().for_each(|file| filesystem.writes.park_stores_in(file));
    Ok(Started {
        mount,
        filesystem,
        store,
        control,
        metrics,
        pid_file,
        hold,
        bequest,
        forking,
        renewal,
    })
}

/// Whether a read-only mount could serve as steward, and the head. If not, it needs no more than it reads.
async fn may_store(store: Store) -> Result<(bool, Option<Head>), StoreError> {
    let (may_write, head) = tokio::try_join!(store.may_write(), store.read_if_present(Head::KEY))?;
    // Only the head could say that there is a second bucket to ask, or an encryption that a policy demands.
    let has_learnt = (may_write && store.fast_log().is_some())
        || store.encryption() != store.chosen_encryption();
    let may_write = if has_learnt { store.may_write().await? } else { may_write };
    let may_write = may_write
        && match store.require_conditions().await {
            Err(StoreError::Unsafe(_) | StoreError::Refused(_)) => false,
            probed => probed.map(|()| true)?,
        };
    Ok((may_write, head.and_then(|it| Head::decode(&it.bytes).ok())))
}

/// Listens from now on, so that a signal during start-up still ends in an orderly unmount.
fn stop_signal() -> Result<impl Future<Output = ()>, Failure> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hang_up = signal(SignalKind::hangup())?;
    tarn_fuse::admit_stop_signals();
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            _ = hang_up.recv() => {}
        }
    })
}

/// Does nothing unless systemd started this process and is listening.
fn tell_systemd(state: NotifyState<'_>) {
    if let Err(error) = sd_notify::notify(&[state]) {
        tracing::warn!("cannot notify systemd: {error}");
    }
}

/// The cache is opened only when it is needed, so this gives a path that nobody can redirect.
fn hold_cache_dir(path: &Path) -> Option<PathBuf> {
    let directory = path.display();
    let held = guarded_path::directory(path, Some(Mode::RWXU))
        .inspect_err(|error| tracing::warn!(%directory, %error, "caching in memory only"));
    Some(guarded_path::path_of(&ManuallyDrop::new(held.ok()?)))
}

/// One for the twins of mapped pages, and one for parking stores.
fn scratch_files(cache_dir: Option<&Path>, options: &MountOptions) -> (Option<File>, Option<File>) {
    let scratch = || scratch_file(cache_dir.filter(|_| !options.read_only)?);
    (scratch(), scratch())
}

/// An empty, private file that has no name.
fn scratch_file(directory: &Path) -> Option<File> {
    let private = |file| fchmod(&file, Mode::RUSR | Mode::WUSR).map(|()| file);
    tempfile::tempfile_in(directory)
        .and_then(|file| Ok(private(file)?))
        .inspect_err(
            |error| tracing::warn!(%error, "no scratch file, so large mappings will be slow"),
        )
        .ok()
}

fn default_cache_dir() -> Option<PathBuf> {
    match rustix::process::geteuid().is_root() {
        true => Some(ROOT_CACHE_DIR.into()),
        false => Some(env::home_dir()?.join(".cache/tarn")),
    }
}
