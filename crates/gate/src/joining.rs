//! How a later command joins a run, and so shares its network.
//!
//! The first command's keeper listens at a *door*. A *guest* has a front and a keeper of its own, for its terminal, its descriptors and
//! its signals. But its command enters the first keeper's network, and its output waits at that keeper's gate, in order with the network's.
//! The guest starts the command itself, so that has no right or view that its caller lacks.
//!
//! The user that root's first command runs as may join too. It has no right to enter that network, so the keeper makes its sockets there.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use nix::unistd::{Pid, getegid, geteuid, getpid};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockAddr, SockRef, Socket, Type};
use tokio::runtime::Handle;
use tokio_util::task::TaskTracker;

use crate::gate::Gate;
use crate::link::Link;
use crate::net::{Entrance, Maker, Network, hides_landlock_rules};

/// A door is busy only while it opens or closes.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(2);
/// Among its exempt paths, this is a guest's offer to make its own sockets. A keeper of 0.2.0 finds no such file.
const OFFER: &str = "";
const ROOT: u32 = 0;

/// A command's place in a run that others may join.
pub enum Place {
    /// It is the first.
    First(Door),
    /// It joins.
    Later(Guest),
}

/// Where later commands come.
pub struct Door {
    listener: Socket,
    token: u64,
}

/// What a later command has been given.
pub struct Guest {
    /// What the first command gave to [`Place::take`].
    pub token: u64,
    /// `None` if the keeper is another user's.
    pub(crate) user_namespace: Option<OwnedFd>,
    pub(crate) entrance: Arc<Entrance>,
    /// Where it is asked for sockets, if it is in another cgroup than the first keeper.
    pub(crate) orders: Option<Link>,
    line: Link,
    /// One request is made at a time.
    asking: Mutex<()>,
}

#[derive(Serialize, Deserialize)]
enum Request {
    Pass,
    /// The guest has no member left.
    FreePorts,
}

impl Place {
    /// Joins the run that has `name`, or else takes that name. Names are apart for each user and group, and for each of
    /// their namespaces of users, processes and networks. A user who has no such run joins root's, if that is for this user.
    /// The run may use the `exempt_sockets` for as long as a guest stays.
    pub fn take(name: &str, token: u64, exempt_sockets: &[PathBuf]) -> io::Result<Self> {
        let namespace = |kind| fs::metadata(format!("/proc/self/ns/{kind}")).map(|it| it.ino());
        let (users, processes) = (namespace("user")?, namespace("pid")?);
        let door_of = |user: u32, group: u32| {
            SockAddr::unix(format!("\0tarn-run-{name}-{user}-{group}-{users}-{processes}"))
        };
        let (user, began) = (geteuid().as_raw(), Instant::now());
        let (address, roots) = (door_of(user, getegid().as_raw())?, door_of(ROOT, ROOT)?);
        loop {
            let socket = Socket::new(Domain::UNIX, Type::SEQPACKET, None)?;
            if socket.bind(&address).is_ok() {
                if user != ROOT
                    && let Ok(guest) = Guest::arrive(&roots, ROOT, exempt_sockets)
                {
                    return Ok(Self::Later(guest));
                }
                socket.listen(i32::MAX)?;
                return Ok(Self::First(Door { listener: socket, token }));
            }
            match Guest::arrive(&address, user, exempt_sockets) {
                Err(error)
                    if error.kind() != ErrorKind::PermissionDenied
                        && began.elapsed() < PATIENCE =>
                {
                    thread::sleep(RETRY)
                }
                arrived => return arrived.map(Self::Later),
            }
        }
    }
}

impl Guest {
    fn arrive(door: &SockAddr, owner: u32, exempt_sockets: &[PathBuf]) -> io::Result<Self> {
        let (socket, is_own) =
            (Socket::new(Domain::UNIX, Type::SEQPACKET, None)?, owner == geteuid().as_raw());
        socket.set_write_timeout(Some(PATIENCE))?;
        // A keeper that is stopped must not hold up the users who may not join it anyway.
        socket.set_read_timeout((!is_own).then_some(PATIENCE))?;
        socket.connect(door)?;
        let first = getsockopt(&socket, PeerCredentials)?;
        let refuse = |reason| Err(io::Error::new(ErrorKind::PermissionDenied, reason));
        if first.uid() != owner {
            return refuse("another user has taken its name");
        } else if hides_landlock_rules() {
            return refuse("it has Landlock rules without no_new_privs");
        }
        let is_apart = cgroup_of(getpid().as_raw()) != cgroup_of(first.pid());
        let line = Link::from(OwnedFd::from(socket));
        let paths = exempt_sockets.iter().map(|it| it.as_os_str());
        line.send(&Vec::from_iter(paths.chain(is_apart.then_some(OFFER.as_ref()))));
        let (token, mut given) = line.receive_with_any().ok_or_else(ended)?;
        let orders = given.split_off(given.len().min(3)).pop().map(Link::from);
        let [user_namespace, network, keeper] = given.try_into().map_err(|_| ended())?;
        SockRef::from(&line).set_read_timeout(None)?;
        let entrance = Arc::new(Entrance::from_parts([network, keeper], is_own));
        let user_namespace = is_own.then_some(user_namespace);
        Ok(Self { token, user_namespace, entrance, orders, line, asking: Mutex::default() })
    }

    /// Blocks as at the first keeper's gate.
    pub(crate) fn pass(&self) -> io::Result<()> {
        self.ask(Request::Pass)
    }

    /// Blocks until the ports that members have closed are free outside too.
    pub(crate) fn free_ports(&self) -> io::Result<()> {
        self.ask(Request::FreePorts)
    }

    /// Blocks until the first keeper has gone.
    pub(crate) fn await_end(&self) -> io::Error {
        _ = retry_on_intr(|| poll(&mut [PollFd::new(&self.line, PollFlags::empty())], None));
        ended()
    }

    fn ask(&self, request: Request) -> io::Result<()> {
        let _alone = self.asking.lock();
        self.line.send(&request);
        self.line.receive::<bool>().map(drop).ok_or_else(ended)
    }
}

/// Its place in the unified hierarchy, which is the one that sockets remember.
fn cgroup_of(process: i32) -> Option<String> {
    let places = fs::read_to_string(format!("/proc/{process}/cgroup")).ok()?;
    places.lines().find_map(|line| line.strip_prefix("0::")).map(str::to_owned)
}

fn ended() -> io::Error {
    io::Error::other("the run that it had joined has ended")
}

/// The first keeper's side.
pub(crate) struct Guests {
    /// The thread that accepts has the other copy. With both, the name goes.
    listener: Mutex<Option<Arc<Socket>>>,
    token: u64,
    gate: Gate,
    network: Arc<Network>,
    runtime: Handle,
    present: TaskTracker,
}

impl Guests {
    /// Lets in the guests of this keeper's user and of the command's `user`, and calls `on_arrival` once each is counted.
    pub(crate) fn receive(
        door: Door,
        user: Option<u32>,
        gate: Gate,
        network: Arc<Network>,
        on_arrival: impl Fn() + Send + 'static,
    ) -> Arc<Self> {
        let (runtime, present) = (Handle::current(), TaskTracker::new());
        present.close();
        // Guests then see this process as their peer, and not the front, which it can outlive.
        _ = door.listener.listen(i32::MAX);
        let (door, token) = (Arc::new(door.listener), door.token);
        let listener = Some(door.clone()).into();
        let guests = Arc::new(Self { listener, token, gate, network, runtime, present });
        let this = guests.clone();
        thread::spawn(move || {
            loop {
                let (accepted, listener) = (door.accept(), this.listener.lock());
                match accepted {
                    _ if listener.is_none() => return,
                    Ok((socket, _)) => {
                        let Some(guest) = user_at(&socket) else { continue };
                        let another_user = Some(guest).filter(|it| *it != geteuid().as_raw());
                        if another_user.is_some() && another_user != user {
                            continue;
                        }
                        let line = OwnedFd::from(socket).into();
                        let (this, stay) = (this.clone(), this.present.token());
                        on_arrival();
                        _ = thread::Builder::new()
                            .spawn(move || drop((this.serve(line, another_user), stay)));
                    }
                    // No descriptor is free.
                    Err(_) => thread::sleep(RETRY),
                }
            }
        });
        guests
    }

    pub(crate) fn are_present(&self) -> bool {
        !self.present.is_empty()
    }

    /// Waits until there is none, and then lets no more in.
    pub(crate) async fn outlast(&self) {
        loop {
            self.present.wait().await;
            if let Some(listener) = self.listener.lock().take_if(|_| !self.are_present()) {
                _ = listener.shutdown(Shutdown::Both);
                return;
            }
        }
    }

    fn serve(&self, line: Link, another_user: Option<u32>) -> Option<()> {
        let _runtime = self.runtime.enter();
        let exempt_sockets: Vec<OsString> = line.receive()?;
        let offers = exempt_sockets.iter().any(|it| it == OFFER);
        let (maker, orders) = offers.then(Link::pair).transpose().ok()?.unzip();
        let maker = maker.map(Maker::new).transpose().ok()?;
        let _exemption =
            self.network.exempt(exempt_sockets.into_iter().map(PathBuf::from).collect());
        let guest = getsockopt(&line, PeerCredentials).ok()?.pid();
        let (user_namespace, [network, keeper]) = (
            File::open("/proc/self/ns/user").ok()?,
            self.network.guest_entrance(guest, another_user, maker).ok()?,
        );
        let mut given = vec![user_namespace.as_fd(), network.as_fd(), keeper.as_fd()];
        given.extend(orders.as_ref().map(AsFd::as_fd));
        line.send_with_descriptors(&self.token, &given);
        drop((user_namespace, network, keeper, orders));
        loop {
            match line.receive()? {
                Request::Pass => self.runtime.block_on(self.gate.pass()).ok()?,
                Request::FreePorts => self.runtime.block_on(self.network.free_ports()),
            }
            line.send(&true);
        }
    }
}

/// In a keeper's user namespace every other user has one id, which may be its own. Only its own user's processes take its signals.
fn user_at(socket: &Socket) -> Option<u32> {
    let peer = getsockopt(socket, PeerCredentials).ok().filter(|peer| peer.pid() > 0)?;
    let is_true =
        geteuid().is_root() || nix::sys::signal::kill(Pid::from_raw(peer.pid()), None).is_ok();
    is_true.then(|| peer.uid())
}
