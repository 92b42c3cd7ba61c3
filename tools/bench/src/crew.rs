//! Barriers over TCP, which keep workers in step whether they are threads or hosts.
//!
//! Every host is started by hand with the same command and its own index. The rendezvous only
//! collects one line of JSON from each member of a meeting and sends all of them back.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, BufRead, BufReader, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;
use std::{fmt, thread};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::process::wait_until;

#[derive(clap::Args)]
#[command(next_help_heading = "Several hosts", about = None)]
#[group(id = "crew")]
pub(crate) struct Options {
    /// How many hosts run this same command. Mount i is on host i modulo this.
    #[arg(long, global = true, default_value_t = 1, requires_all = ["rendezvous", "endpoint"])]
    hosts: usize,
    /// This host's index. Worker 0 prepares the volumes and prints the report.
    #[arg(long, global = true, default_value_t = 0)]
    worker: usize,
    /// IP:PORT on which worker 0 listens for the others. Use a network that you trust.
    #[arg(long, global = true)]
    rendezvous: Option<SocketAddr>,
}

/// This host's place among those that run the benchmark.
pub(crate) struct Crew {
    pub(crate) hosts: usize,
    pub(crate) host: usize,
    rendezvous: SocketAddr,
}

impl Crew {
    pub(crate) fn assemble(options: &Options) -> Result<Self> {
        ensure!(options.worker < options.hosts, "--worker must be less than --hosts");
        let mut rendezvous = options.rendezvous.unwrap_or(([127, 0, 0, 1], 0).into());
        if options.worker == 0 {
            let listener = TcpListener::bind(rendezvous)
                .with_context(|| format!("cannot listen on {rendezvous}"))?;
            rendezvous = listener.local_addr()?;
            thread::spawn(move || admit_members(&listener));
        }
        Ok(Self { hosts: options.hosts, host: options.worker, rendezvous })
    }

    pub(crate) fn leads(&self) -> bool {
        self.host == 0
    }

    /// Where the other hosts can reach a service that the leader starts.
    pub(crate) fn leader_address(&self) -> IpAddr {
        self.rendezvous.ip()
    }

    /// Which of `count` workers run on this host.
    pub(crate) fn local_workers(&self, count: usize) -> impl Iterator<Item = usize> + use<> {
        (self.host..count).step_by(self.hosts)
    }

    /// Whether no worker with a lower index is on the same host.
    pub(crate) fn is_first_on_host(&self, worker: usize) -> bool {
        worker < self.hosts
    }

    /// Joins a meeting with one member on each host.
    pub(crate) fn meet_hosts(&self, name: &str) -> Result<Meeting> {
        self.meet(name, self.host, self.hosts)
    }

    pub(crate) fn meet(&self, name: &str, member: usize, members: usize) -> Result<Meeting> {
        let mut stream = None;
        wait_until("worker 0 listens", || {
            stream = TcpStream::connect(self.rendezvous).ok();
            Ok(stream.is_some())
        })?;
        let mut meeting = Meeting::over(stream.expect("connected"))?;
        meeting.send(&serde_json::to_string(&(name, member, members))?)?;
        Ok(meeting)
    }
}

/// One member's connection. Dropping it early fails the other members' next barrier.
pub(crate) struct Meeting(BufReader<TcpStream>);

impl Meeting {
    /// Waits for every member, and returns what each of them brought.
    pub(crate) fn gather<T: Serialize + DeserializeOwned>(&mut self, ours: &T) -> Result<Vec<T>> {
        self.send(&serde_json::to_string(ours)?).map_err(|_| Abandoned)?;
        Ok(serde_json::from_str(&self.receive().map_err(|_| Abandoned)?)?)
    }

    pub(crate) fn wait(&mut self) -> Result<()> {
        self.gather(&()).map(drop)
    }

    fn over(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(BufReader::new(stream)))
    }

    fn send(&mut self, line: &str) -> io::Result<()> {
        self.0.get_mut().write_all(format!("{line}\n").as_bytes())
    }

    fn receive(&mut self) -> io::Result<String> {
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        line.pop().map(|_| line).ok_or(io::ErrorKind::UnexpectedEof.into())
    }
}

/// Another member of the meeting left, having met an error of its own.
#[derive(Debug)]
pub(crate) struct Abandoned;

impl fmt::Display for Abandoned {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("another worker failed; its host printed the reason")
    }
}

impl std::error::Error for Abandoned {}

fn admit_members(listener: &TcpListener) {
    let mut forming = HashMap::<String, BTreeMap<usize, Meeting>>::new();
    let mut admit = |stream: TcpStream| -> Result<()> {
        stream.set_read_timeout(Some(Duration::from_secs(10)))?;
        let mut meeting = Meeting::over(stream)?;
        let (name, member, members): (String, _, usize) =
            serde_json::from_str(&meeting.receive()?)?;
        meeting.0.get_ref().set_read_timeout(None)?;
        let arrived = forming.entry(name.clone()).or_default();
        arrived.insert(member, meeting);
        if arrived.len() == members {
            let everyone = forming.remove(&name).expect("just used");
            thread::spawn(|| relay(everyone.into_values().collect()));
        }
        Ok(())
    };
    for stream in listener.incoming().flatten() {
        if let Err(error) = admit(stream) {
            eprintln!("ignoring a connection to the rendezvous: {error}");
        }
    }
}

fn relay(mut members: Vec<Meeting>) -> io::Result<()> {
    loop {
        // Hear everybody out before failing, so that nobody unmounts under a working peer.
        let lines: Vec<_> = members.iter_mut().map(Meeting::receive).collect();
        let reply = format!("[{}]", lines.into_iter().collect::<io::Result<Vec<_>>>()?.join(","));
        // Member 0 goes last: its process is the rendezvous, and may exit once it has the reply.
        members.iter_mut().rev().try_for_each(|member| member.send(&reply))?;
    }
}

#[cfg(test)]
mod tests {
    use anyhow::bail;

    use super::*;
    use crate::parallel;

    #[test]
    fn a_failed_member_releases_the_others_and_its_error_is_the_one_reported() {
        let crew = Crew::assemble(&Options { hosts: 1, worker: 0, rendezvous: None }).unwrap();
        let outcome = parallel::all(0..3, |&member| {
            let mut meeting = crew.meet("test", member, 3)?;
            assert_eq!(meeting.gather(&member)?, [0, 1, 2]);
            if member == 2 {
                bail!("the cause");
            }
            meeting.wait()
        });
        assert_eq!(outcome.unwrap_err().to_string(), "the cause");
    }
}
