//! A caller's end of the agent's socket.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use serde::de::DeserializeOwned;

use crate::error::{Error, Kind};
use crate::protocol::{Event, MountRequest, Mounted, Request, Unmounted};

/// The way to a machine's agent. Each call blocks, on a connection of its own.
///
/// A call that fails as [`Kind::Unreachable`] may still take effect. A repeat waits for it to end.
#[derive(Clone, Debug)]
pub struct Agent {
    socket: PathBuf,
}

impl Agent {
    /// The variable that names the socket.
    pub const VARIABLE: &str = "TARN_AGENT";

    /// The one that listens at `socket`.
    pub fn at(socket: impl Into<PathBuf>) -> Self {
        Self { socket: socket.into() }
    }

    /// The one that the environment names, if it does.
    pub fn from_env() -> Option<Self> {
        std::env::var_os(Self::VARIABLE).filter(|socket| !socket.is_empty()).map(Self::at)
    }

    /// Returns once the mount is usable. It fails with [`Kind::Exists`] if a live mount is there already.
    pub fn mount(&self, request: MountRequest) -> Result<(), Error> {
        self.receive(&mut self.send(&Request::Mount(Box::new(request)))?)
    }

    /// Returns once everything is saved. It fails with [`Kind::Absent`] if there is no mount.
    pub fn unmount(&self, directory: impl Into<PathBuf>) -> Result<Unmounted, Error> {
        self.receive(&mut self.send(&Request::Unmount(directory.into()))?)
    }

    /// Gives a mount the keys for the store that are among `variables`, if they will do. Returns whether they were new.
    pub fn give_keys(
        &self,
        directory: impl Into<PathBuf>,
        variables: BTreeMap<String, String>,
    ) -> Result<bool, Error> {
        self.receive(
            &mut self.send(&Request::Credentials { directory: directory.into(), variables })?,
        )
    }

    /// The caller's mounts, or everybody's for root.
    pub fn list(&self) -> Result<Vec<Mounted>, Error> {
        self.receive(&mut self.send(&Request::List)?)
    }

    /// Gives a function that waits for those mounts' next event. That fails once the agent has stopped, or the
    /// caller has fallen far behind.
    pub fn events(&self) -> Result<impl FnMut() -> Result<Event, Error>, Error> {
        let mut answers = self.send(&Request::Events)?;
        Ok(move || self.receive(&mut answers))
    }

    fn send(&self, request: &Request) -> Result<BufReader<UnixStream>, Error> {
        let line =
            serde_json::to_string(request).map_err(|error| Error::new(Kind::Other, error))? + "\n";
        let mut stream =
            UnixStream::connect(&self.socket).map_err(|error| self.out_of_reach(error))?;
        // An agent that refuses a request without reading it all still says why.
        let _ = stream.write_all(line.as_bytes());
        Ok(BufReader::new(stream))
    }

    fn receive<T: DeserializeOwned>(&self, answers: &mut impl BufRead) -> Result<T, Error> {
        let mut line = String::new();
        answers.read_line(&mut line).map_err(|error| self.out_of_reach(error))?;
        if !line.ends_with('\n') {
            return Err(self.out_of_reach(io::ErrorKind::ConnectionReset.into()));
        }
        serde_json::from_str(&line).map_err(|error| {
            Error::new(Kind::Other, format!("the agent's answer makes no sense: {error}"))
        })?
    }

    fn out_of_reach(&self, error: io::Error) -> Error {
        let (kind, hint) = match error.kind() {
            io::ErrorKind::PermissionDenied => {
                (Kind::Refused, "Only root and its --group may use it.")
            }
            _ => (Kind::Unreachable, "Check TARN_AGENT, and that `tarn agent` is running."),
        };
        let message =
            format!("the agent at {} does not answer: {}", self.socket.display(), error.kind());
        Error { kind, message, hints: vec![hint.to_owned()] }
    }
}
