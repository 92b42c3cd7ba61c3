//! One process for a worker, which starts and watches its mounts. See `journal/agent.md`.
//!
//! No mount depends on it. It runs `tarn mount` and `tarn umount` for its callers, and asks the daemons how they are.

mod commands;
mod fleet;
mod policy;
mod queue;
mod records;
pub(crate) mod socket;

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{env, thread};

use sd_notify::NotifyState;
use serde::Serialize;
use tarn_api::{Kind, MountRequest, Request, RootOptions, Unmounted};
use tarn_cloud::VolumeUrl;
use tarn_fuse::{MountEntry, Unmount};
use tokio::net::UnixListener;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use self::commands::Commands;
use self::fleet::Fleet;
use self::policy::{Caller, Policy};
use self::queue::Queue;
use self::records::{Record, Records};
use crate::access::Variables;
use crate::control::Daemon;
use crate::failure::Failure;
use crate::{metrics, mount_point, runtime, unmounting};

pub(crate) const SOCKET: &str = "/run/tarn-agent/socket";
/// Several times the longest session token.
const REQUEST_BYTES_MAX: u64 = 64 << 10;
/// For a caller to send its request, or to take an answer.
const CALLER_PATIENCE: Duration = Duration::from_secs(10);
/// The group must not be able to use up the threads and descriptors that root's requests need.
const GROUP_CONNECTIONS_MAX: usize = 128;
/// For descriptors to become free.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub(crate) struct Settings {
    pub(crate) socket: PathBuf,
    /// Who may use the socket besides root, and the directory in which they mount.
    pub(crate) group: Option<(u32, PathBuf)>,
    pub(crate) metrics: Option<SocketAddr>,
    /// For the mounts that do not choose their own.
    pub(crate) defaults: RootOptions,
}

struct Agent {
    policy: Policy,
    commands: Commands,
    records: Arc<Records>,
    fleet: Arc<Fleet>,
    queue: Queue,
    runtime: Handle,
}

/// Serves until the process is killed, which needs no tidying.
pub(crate) fn serve(
    Settings { socket, group, metrics, defaults }: Settings,
) -> Result<(), Failure> {
    if !rustix::process::geteuid().is_root() {
        return Err(Failure::of(Kind::Refused, "it needs root"));
    }
    let (group, group_dir) = group.unzip();
    let policy = Policy::new(group_dir.as_deref().map(socket::root_directory).transpose()?);
    let whole = std::path::absolute(&socket).map_err(|error| Failure::at(&socket, error))?;
    socket::root_directory(whole.parent().unwrap_or(&whole))?;
    let (listener, _lock) = socket::listen(&socket, group)?;
    // By its path, so that new mounts get the release that is installed by then.
    let commands = Commands { program: env::current_exe()?, defaults };
    let records = Arc::new(Records::beside(&socket));
    let fleet = Arc::new(Fleet::new(records.clone()));
    fleet.find_mounts()?;
    runtime::on_few_cores(async {
        let agent = Arc::new(Agent {
            policy,
            commands,
            records,
            fleet: fleet.clone(),
            queue: Queue::for_this_machine(),
            runtime: Handle::current(),
        });
        if let Some(address) = metrics {
            tokio::spawn(metrics::serve_all(
                metrics::listen(address).await?,
                Vec::new(),
                move || fleet.readings(),
            ));
        }
        listener.set_nonblocking(true)?;
        let listener = UnixListener::from_std(listener)?;
        tracing::info!(?socket, "the agent is listening");
        sd_notify::notify(&[NotifyState::Ready])?;
        let seats = Arc::new(Semaphore::new(GROUP_CONNECTIONS_MAX));
        loop {
            if let Err(error) = agent.clone().accept(&listener, &seats).await {
                tracing::warn!("cannot take a request: {error}");
                sleep(ACCEPT_RETRY).await;
            }
        }
    })
}

/// Ends every mount of the agent at `socket`, as SIGTERM does, whether or not that is running.
pub(crate) fn stop_mounts(socket: &Path) -> Result<(), Failure> {
    let stop = |record: Record| {
        let _lock = unmounting::lock(&record.directory)?;
        let Some(entry) = record.mount()? else { return Ok(None) };
        if mount_point::is_dead(&entry) {
            return Ok(entry.unmount(Unmount::Abort).map(|()| None)?);
        }
        let daemon = Daemon::connect(&entry)?.watch_for_exit()?;
        // That fails below a dead mount, and the daemon must be stopped all the same.
        let detached = entry.unmount(Unmount::Detach).map_err(Failure::from);
        let wait = || daemon.wait_for_exit().and(detached);
        Ok::<_, Failure>(Some(thread::Builder::new().spawn(wait)?))
    };
    let mut records = Records::beside(socket).all()?;
    // A mount takes those inside it out of the table.
    records.sort_by(|one, other| other.directory.cmp(&one.directory));
    // All are begun, and all are awaited, before any failure is reported.
    let stopping = Vec::from_iter(records.into_iter().map(stop));
    let stopping = stopping.into_iter().filter_map(Result::transpose);
    Vec::from_iter(stopping.map(|thread| thread?.join().expect("it does not panic")))
        .into_iter()
        .collect()
}

impl Agent {
    async fn accept(
        self: Arc<Self>,
        listener: &UnixListener,
        seats: &Arc<Semaphore>,
    ) -> io::Result<()> {
        let (client, _) = listener.accept().await?;
        let caller = Caller(client.peer_cred()?.uid());
        let client = client.into_std()?;
        client.set_nonblocking(false)?;
        client.set_read_timeout(Some(CALLER_PATIENCE))?;
        client.set_write_timeout(Some(CALLER_PATIENCE))?;
        let Ok(seat) = (!caller.is_root()).then(|| seats.clone().try_acquire_owned()).transpose()
        else {
            let _ =
                send::<()>(&client, Err(Failure::of(Kind::Busy, "the agent has too many callers")));
            return Ok(());
        };
        thread::Builder::new().spawn(move || {
            // A caller that has hung up needs no answer.
            let _ = self.answer(caller, &client);
            drop(seat);
        })?;
        Ok(())
    }

    fn answer(&self, caller: Caller, client: &UnixStream) -> io::Result<()> {
        let mut line = Vec::new();
        BufReader::new(client.take(REQUEST_BYTES_MAX)).read_until(b'\n', &mut line)?;
        match serde_json::from_slice(&line) {
            Ok(Request::Mount(request)) => send(client, self.mount(caller, *request)),
            Ok(Request::Unmount(directory)) => send(client, self.unmount(caller, &directory)),
            Ok(Request::Credentials { directory, variables }) => {
                send(client, self.give_keys(caller, &directory, variables))
            }
            Ok(Request::List) => send(client, Ok(self.fleet.list(caller))),
            Ok(Request::Events) => self.send_events(caller, client),
            // The parser's own message could quote a key.
            Err(_) => {
                let failure = Failure::new("the agent does not understand the request").hint(
                    "It is over 64 KiB, or malformed, or needs a later release of the agent.",
                );
                send::<()>(client, Err(failure))
            }
        }
    }

    fn mount(&self, caller: Caller, request: MountRequest) -> Result<(), Failure> {
        let url = request.url.parse::<VolumeUrl>().map_err(Failure::new)?.to_string();
        let cannot_mount = |failure: Failure| failure.during(format!("cannot mount {url}"));
        let own_cache = request.root_options.cache_dir.clone();
        let own_cache = own_cache.filter(|it| *it == MountRequest::own_cache(&request.directory));
        let request = self.policy.admit(caller, request).map_err(cannot_mount)?;
        let directory = &request.directory;
        let claim = self.records.claim(directory)?;
        if let Some(entry) = MountEntry::at(directory)?
            && !(caller.may_use(claim.read().map(|it| it.user)) && mount_point::is_dead(&entry))
        {
            return Err(cannot_mount(Failure::of(
                Kind::Exists,
                "a volume is mounted there already",
            )));
        }
        let record =
            Record { url: url.clone(), directory: directory.clone(), user: caller.0, own_cache };
        // First, so that the next agent knows of the mount however soon this one is killed.
        claim.write(&record)?;
        self.policy.make_mount_point(directory);
        let turn = self.runtime.block_on(self.queue.turn());
        let mounted = self.commands.mount(&request, &claim);
        drop(turn);
        if mounted.is_ok() {
            return self.fleet.adopt(record);
        }
        match (MountEntry::at(directory)?, self.fleet.record_of(directory)) {
            // The dead mount that was to be replaced is still there.
            (Some(_), Some(earlier)) => claim.write(&earlier)?,
            _ => self.clear(directory, claim),
        }
        mounted
    }

    fn unmount(&self, caller: Caller, directory: &Path) -> Result<Unmounted, Failure> {
        let cannot_unmount = |failure: Failure| failure.during("cannot unmount");
        let directory = &self.policy.place(caller, directory).map_err(cannot_unmount)?;
        let claim = self.records.claim(directory)?;
        if MountEntry::at(directory)?.is_none() {
            self.clear(directory, claim);
            return Err(cannot_unmount(mount_point::nothing_mounted(directory)));
        }
        if !caller.may_use(claim.read().map(|it| it.user)) {
            return Err(cannot_unmount(Failure::of(Kind::Refused, "it is another user's mount")));
        }
        self.commands.unmount(directory, &claim).inspect(|_| self.clear(directory, claim))
    }

    fn give_keys(
        &self,
        caller: Caller,
        directory: &Path,
        keys: Variables,
    ) -> Result<bool, Failure> {
        let directory = &self.policy.place(caller, directory)?;
        let entry =
            MountEntry::at(directory)?.ok_or_else(|| mount_point::nothing_mounted(directory))?;
        let daemon = Daemon::connect(&entry)?;
        if !caller.may_use(self.fleet.record_of(directory).map(|it| it.user)) {
            return Err(Failure::of(Kind::Refused, "it is another user's mount"));
        }
        daemon.give_keys(&self.policy.confine(caller, keys)?)
    }

    /// Removes what is left of a mount that has gone.
    fn clear(&self, directory: &Path, claim: records::Claim) {
        self.policy.remove_mount_point(directory);
        self.fleet.forget(directory, claim);
    }

    fn send_events(&self, caller: Caller, mut client: &UnixStream) -> io::Result<()> {
        let mut events = self.fleet.subscribe(caller);
        loop {
            match self.runtime.block_on(async { timeout(CALLER_PATIENCE, events.recv()).await }) {
                Ok(Some(event)) => send(client, Ok(event))?,
                Ok(None) => return Ok(()),
                // Even an empty write fails once the caller has gone.
                Err(_) => _ = client.write(&[])?,
            }
        }
    }
}

fn send<T: Serialize>(mut client: &UnixStream, answer: Result<T, Failure>) -> io::Result<()> {
    let line = serde_json::to_string(&answer.map_err(|failure| failure.0))? + "\n";
    client.write_all(line.as_bytes())
}
