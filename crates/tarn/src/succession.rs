//! Replacing a mount's daemon, on request or after a kill.
//!
//! Either way the daemon ends, and its sentinel starts an heir with the same arguments. An upgrade only chooses the
//! program, and a moment at which nothing is lost.

mod particulars;
pub(crate) mod trial;

use std::convert::Infallible;
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::{io, thread};

use parking_lot::Mutex;
use tarn_fuse::{Bequest, MountEntry, Testator};

pub(crate) use self::particulars::Particulars;
use crate::access::Variables;
use crate::failure::Failure;

/// The names of the descriptors that the program adds to a bequest.
pub(crate) const CONTROL: &str = "control socket";
pub(crate) const PORT: &str = "port";
pub(crate) const PRESENCE: &str = "presence";
pub(crate) const METRICS: &str = "port for metrics";
pub(crate) const CACHE: &str = "cache";
/// Set, to the mount's device number, for a `tarn mount --foreground` whose daemon has been replaced.
pub(crate) const ATTENDANT: &str = "TARN_ATTENDANT";

/// A daemon's means of being replaced.
pub(crate) struct Succession {
    pub(crate) testator: Testator,
    /// All of a bequest but the programs and the log.
    pub(crate) bequest: Mutex<Bequest>,
    pub(crate) mount: MountEntry,
    /// As in `tarn mount --restart`.
    pub(crate) restarts: bool,
    /// As in `tarn mount --rejoin`. Such a mount outlasts a pause, so it is restarted if its own sentinel kills it for one.
    pub(crate) rejoins: bool,
    /// Whether whoever has started this process takes its end for that of the mount.
    pub(crate) is_in_foreground: bool,
}

impl Succession {
    /// Has a kill of this daemon start another, or else end the mount, as its arguments ask.
    pub(crate) async fn provide_for_kill(&self) -> io::Result<()> {
        if !self.may_restart() {
            self.testator.disinherit();
            return Ok(());
        }
        self.testator.keep_estate().await?;
        self.leave_bequest_for_kill()
    }

    /// `--rejoin` also works where no daemon can be replaced.
    fn may_restart(&self) -> bool {
        self.restarts || self.rejoins && self.testator.can_have_heir()
    }

    fn leave_bequest_for_kill(&self) -> io::Result<()> {
        let mut bequest = self.bequest()?;
        bequest.is_only_for_a_pause = Some(!self.restarts);
        self.testator.leave(bequest)
    }

    /// Gives every heir the `new` variables, in place of those that are `old`.
    pub(crate) fn replace_variables(
        &self,
        old: impl Fn(&str) -> bool,
        new: Variables,
    ) -> io::Result<()> {
        self.bequest.lock().replace_variables(old, new);
        if self.may_restart() { self.leave_bequest_for_kill() } else { Ok(()) }
    }

    /// Has `program` replace this daemon. It returns only if that is refused, and this one then goes on.
    pub(crate) async fn upgrade(&self, program: File) -> Failure {
        let Err(failure) = self.hand_over(program).await;
        tracing::warn!("this daemon has not been replaced: {failure}");
        if let Err(error) = self.provide_for_kill().await {
            tracing::error!(%error, "nor will it be if it is killed");
        }
        failure.hint("The old daemon goes on.")
    }

    async fn hand_over(&self, program: File) -> Result<Infallible, Failure> {
        if self.mount.holds(&program) {
            return Err(Failure::new("the new program is in the mount that it is to serve"));
        }
        let mut bequest = self.bequest()?;
        let keeps_stops =
            trial::run(bequest.command(program.as_fd()), &self.mount, &bequest.particulars).await?;
        bequest.add(Bequest::NEW_PROGRAM, &program)?;
        let _drained = self.testator.drain().await?;
        if self.testator.is_stopped() && !keeps_stops {
            return Err(Failure::new(
                "the mount has stopped for lost writes, and that release would let it go on",
            )
            .hint("End its programs, and run `tarn rejoin` first."));
        }
        let _copies = self.testator.bequeath_copies().await;
        self.testator.leave(bequest)?;
        tracing::info!("handing over to a new daemon");
        if self.is_in_foreground {
            let mut attendant = self.bequest.lock().command(program.as_fd());
            attendant.env(ATTENDANT, &self.mount.device);
            // On another thread, since the sentinel acts when this one ends.
            let _ = thread::Builder::new().spawn(move || attendant.exec()).map(|it| it.join());
        }
        // SAFETY: it runs no more of this process's code.
        unsafe { libc::_exit(0) }
    }

    fn bequest(&self) -> io::Result<Bequest> {
        let mut bequest = self.bequest.lock().try_clone()?;
        bequest.add(Bequest::PROGRAM, this_program()?)?;
        bequest.add(Bequest::LOG, io::stderr())?;
        Ok(bequest)
    }
}

/// Whether the kernel can send a dead daemon's requests again. A mount learns that from the kernel itself.
pub(crate) fn kernel_allows_it() -> bool {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    release.split(['.', '-']).map_while(|number| number.parse::<u32>().ok()).ge([6, 9])
}

/// The file that this process runs, even if that has been replaced or removed.
pub(crate) fn this_program() -> io::Result<File> {
    open_path(Path::new("/proc/self/exe"))
}

/// A descriptor that only stands for `path`, and needs no right to read it.
pub(crate) fn open_path(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_PATH).open(path)
}

/// What tells that file from any other on this machine.
pub(crate) fn program_identity() -> Option<(u64, u64)> {
    this_program().and_then(|it| it.metadata()).ok().map(|it| (it.dev(), it.ino()))
}
