//! The network namespace. Its loopback device bears the host's addresses, and all others are routed there too.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::sync::mpsc;

use nix::net::if_::InterfaceFlags;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};
use socket2::{Domain, Socket, Type};

use super::device;
use super::netlink::{attribute, request};
use super::sockets::{family, local_address, octets, on_a_spare_thread};
use crate::cookie::cookie;
use crate::user::User;

/// The loopback device's index, in every namespace.
pub(super) const LOOPBACK: u32 = 1;
const FIRST_OPEN_PORT: &str = "/proc/sys/net/ipv4/ip_unprivileged_port_start";
const CREATE: i32 = libc::NLM_F_CREATE | libc::NLM_F_REPLACE;
const FRA_PRIORITY: u16 = 6;
const FRA_IP_PROTO: u16 = 22;
const FR_ACT_TO_TBL: u8 = 1;
const FR_ACT_PROHIBIT: u8 = 8;

/// A thread that lives in the namespace. Without root, one that went in could not come back.
struct Resident(mpsc::Sender<Box<dyn FnOnce() + Send>>);

impl Resident {
    fn new() -> io::Result<Resident> {
        let (jobs, queue) = mpsc::channel();
        let resident = Resident(jobs);
        std::thread::Builder::new()
            .name("namespace".into())
            .spawn(|| queue.into_iter().for_each(|job| job()))?;
        // SAFETY: it leaves the table of descriptors shared.
        resident.run(|| Ok(unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?))?;
        Ok(resident)
    }

    fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (tell, told) = mpsc::sync_channel(1);
        _ = self.0.send(Box::new(move || _ = tell.send(job())));
        told.recv().map_err(io::Error::other)?
    }

    fn socket(&self, domain: Domain, kind: Type, protocol: i32) -> io::Result<Socket> {
        self.run(move || Socket::new(domain, kind.nonblocking(), Some(protocol.into())))
    }
}

pub(super) struct Namespace {
    resident: Resident,
    routing: Mutex<Routing>,
    cookie: u64,
    hosts_cookie: u64,
    /// Binding a lower port takes privilege.
    pub(super) first_open_port: u16,
    pub(super) has_ipv6: bool,
}

impl Namespace {
    pub(super) fn new() -> io::Result<Namespace> {
        let resident = Resident::new()?;
        let netlink = resident.socket(libc::AF_NETLINK.into(), Type::RAW, libc::NETLINK_ROUTE)?;
        let mut routing = Routing { netlink, own: BTreeSet::new(), sources: HashMap::new() };
        device::raise(&routing.netlink, LOOPBACK)?;
        routing.capture(Ipv4Addr::UNSPECIFIED.into(), libc::IPPROTO_ICMP)?;
        let addresses = host_addresses()?;
        let has_ipv6 = addresses.iter().any(|(address, _)| address.is_ipv6());
        if has_ipv6 {
            routing.capture(Ipv6Addr::UNSPECIFIED.into(), libc::IPPROTO_ICMPV6)?;
        }
        addresses.iter().try_for_each(|(address, _)| routing.adopt(*address))?;
        let outward = addresses.iter().filter(|(_, flags)| {
            flags.contains(InterfaceFlags::IFF_UP) && !flags.contains(InterfaceFlags::IFF_LOOPBACK)
        });
        let outward: Vec<_> = outward.map(|(address, _)| *address).collect();
        if !outward.is_empty() {
            device::show(&routing.netlink, &outward, has_ipv6)?;
        }
        let first_open_port =
            fs::read_to_string(FIRST_OPEN_PORT)?.trim().parse().map_err(io::Error::other)?;
        let hosts_cookie = cookie(&Socket::new(Domain::UNIX, Type::DGRAM, None)?)?;
        let cookie = cookie(&routing.netlink)?;
        Ok(Namespace {
            resident,
            routing: Mutex::new(routing),
            cookie,
            hosts_cookie,
            first_open_port,
            has_ipv6,
        })
    }

    pub(super) fn open(&self) -> io::Result<File> {
        self.resident.run(|| File::open("/proc/thread-self/ns/net"))
    }

    /// A new non-blocking socket inside.
    pub(super) fn socket(&self, domain: Domain, kind: Type, protocol: i32) -> io::Result<Socket> {
        self.resident.socket(domain, kind, protocol)
    }

    /// Makes sockets inside that belong to `owner`, with no more than that user's rights.
    pub(super) fn make_as<T: Send + 'static>(
        &self,
        owner: User,
        make: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.resident.run(move || owner.make(make))
    }

    /// A new non-blocking socket in the same namespace as a member's, which may be in a sandbox.
    pub(super) fn socket_beside(
        &self,
        member: &Socket,
        domain: Domain,
        kind: Type,
        protocol: i32,
    ) -> io::Result<Socket> {
        if self.contains(member)? {
            return self.socket(domain, kind, protocol);
        }
        // SAFETY: the request has no argument.
        let opened =
            nix::Error::result(unsafe { libc::ioctl(member.as_raw_fd(), libc::SIOCGSKNS as _) })?;
        // SAFETY: the kernel has just opened it.
        let namespace = unsafe { OwnedFd::from_raw_fd(opened) };
        on_a_spare_thread(|| {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
            Socket::new(domain, kind.nonblocking(), Some(protocol.into()))
        })
    }

    pub(super) fn contains(&self, socket: &Socket) -> io::Result<bool> {
        Ok(cookie(socket)? == self.cookie)
    }

    /// A member has such a socket only if it was exempted.
    pub(super) fn is_hosts(&self, socket: &Socket) -> io::Result<bool> {
        Ok(cookie(socket)? == self.hosts_cookie)
    }

    /// Whether the address is this machine's, so that a member might be the one who answers there.
    pub(super) fn is_own(&self, address: IpAddr) -> bool {
        address.is_loopback() || self.routing.lock().own.contains(&address)
    }

    pub(super) fn own_addresses(&self) -> BTreeSet<IpAddr> {
        self.routing.lock().own.clone()
    }

    /// Fails if the host has no route to another machine. Otherwise members will pick the source address that it would.
    pub(super) fn follow_route(&self, to: SocketAddr) -> io::Result<()> {
        // Connecting a datagram socket sends nothing.
        let probe = Socket::new(Domain::for_address(to), Type::DGRAM, None)?;
        probe.connect(&to.into())?;
        let source = local_address(&probe)?.ip();
        if source.is_unspecified() || to.ip().is_multicast() {
            return Err(Errno::NETUNREACH.into());
        }
        let any =
            if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let mut routing = self.routing.lock();
        // The first source becomes the default, so that most hosts never need a second route.
        let destination = match routing.sources.get(&to.ip()).or(routing.sources.get(&any)) {
            Some(current) if *current == source => return Ok(()),
            Some(_) => to.ip(),
            None => any,
        };
        routing.adopt(source)?;
        routing.route(destination, &attribute(libc::RTA_PREFSRC, &octets(source)))?;
        routing.sources.insert(destination, source);
        Ok(())
    }
}

struct Routing {
    netlink: Socket,
    own: BTreeSet<IpAddr>,
    /// The source address of each route, by its destination.
    sources: HashMap<IpAddr, IpAddr>,
}

impl Routing {
    /// Makes a whole family local. It forbids ICMP, or the kernel would answer pings for the whole world,
    /// and say that no port is open for the datagrams that the keeper carries.
    fn capture(&self, any: IpAddr, icmp: i32) -> io::Result<()> {
        let rule = |kind, priority: u32, table, action, selector: &[u8]| {
            let header = [family(any), 0, 0, 0, table, 0, 0, action, 0, 0, 0, 0];
            let priority = attribute(FRA_PRIORITY, &priority.to_ne_bytes());
            request(&self.netlink, kind, 0, &[&header, &priority, selector])
        };
        rule(libc::RTM_DELRULE, 0, libc::RT_TABLE_LOCAL, FR_ACT_TO_TBL, &[])?;
        rule(libc::RTM_NEWRULE, 1, 0, FR_ACT_PROHIBIT, &attribute(FRA_IP_PROTO, &[icmp as u8]))?;
        rule(libc::RTM_NEWRULE, 2, libc::RT_TABLE_LOCAL, FR_ACT_TO_TBL, &[])?;
        self.route(any, &[])
    }

    fn route(&self, to: IpAddr, source: &[u8]) -> io::Result<()> {
        let bits = if to.is_unspecified() { 0 } else { 8 * octets(to).len() as u8 };
        let kind =
            [libc::RT_TABLE_LOCAL, libc::RTPROT_STATIC, libc::RT_SCOPE_HOST, libc::RTN_LOCAL];
        let header = [[family(to), bits, 0, 0], kind, [0; 4]];
        let to = attribute(libc::RTA_DST, &octets(to));
        let device = attribute(libc::RTA_OIF, &LOOPBACK.to_ne_bytes());
        request(
            &self.netlink,
            libc::RTM_NEWROUTE,
            CREATE,
            &[header.as_flattened(), &to, &device, source],
        )
        .map(drop)
    }

    fn adopt(&mut self, address: IpAddr) -> io::Result<()> {
        if !address.is_loopback() && !self.own.contains(&address) {
            device::add_address(&self.netlink, LOOPBACK, address)?;
            self.own.insert(address);
        }
        Ok(())
    }
}

/// Each comes with its device's flags. Link-local IPv6 addresses are left out, since they mean nothing without their devices.
fn host_addresses() -> io::Result<Vec<(IpAddr, InterfaceFlags)>> {
    let addresses = nix::ifaddrs::getifaddrs()?.filter_map(|interface| {
        let address = interface.address?;
        let v6 =
            address.as_sockaddr_in6().map(|v6| v6.ip()).filter(|v6| !v6.is_unicast_link_local());
        let ip = v6.map(IpAddr::V6).or(address.as_sockaddr_in().map(|v4| v4.ip().into()))?;
        Some((ip, interface.flags))
    });
    Ok(addresses.collect())
}
