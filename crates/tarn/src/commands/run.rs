//! `tarn run`

mod login;

use std::ffi::OsString;
use std::io;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

use rustix::fs::{AtFlags, StatxFlags, makedev, statx};
use rustix::process::geteuid;
use tarn_fuse::Run;
use tarn_gate::{Barrier, Failure as GateFailure, Place, Plan, foreground};

use self::login::Login;
use crate::control::socket_folder;
use crate::failure::Failure;
use crate::wrapping::{Wrapper, fail, join_before_exec};
use crate::{keys, mount_point, preloading};

#[derive(clap::Args)]
#[command(after_help = "\
Closes by the command and its descendants in that mount do not wait for the store. Instead, nothing
leaves the run until they are durable: not its terminal, its output, its packets or its exit status.
So nobody outside can learn of a close that a crash could take back. If one is lost, what was held
is dropped, every program in the run is killed, and this exits with 125.

Examples:
  tarn run /mnt/ws-42 --user dev -- bash --login
  tarn run /mnt/ws-42 --user dev --join -- tmux attach
  tarn run . --pass-socket \"$SSH_AUTH_SOCK\" -- git clone git@github.com:django/django")]
pub(crate) struct Args {
    /// Any directory in the mount that the command writes to
    dir: PathBuf,
    /// Run the command as this user, which takes root: a name, an id, or UID:GID. It gets no variable that holds keys
    #[arg(long, value_parser = Login::parse)]
    user: Option<Login>,
    /// Share one run, and its network, with this user's other commands on the mount that have --join
    #[arg(long)]
    join: bool,
    /// Have fsync wait at the gate, as a close does, for development databases
    // Gains a development database most of a disk's rate. It is off because an fsync then no longer guards what leaves by a channel
    // that is not held, such as a file elsewhere. Turn it on if nothing does. See `journal/deferred-fsync.md`.
    #[arg(long)]
    defer_fsync: bool,
    /// Let the command inherit this descriptor as it is, so that what it writes there is not held
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(RawFd).range(0..))]
    pass_fd: Vec<RawFd>,
    /// Let the run use this Unix socket outside it, such as an ssh agent's, without being held
    #[arg(long, value_name = "PATH")]
    pass_socket: Vec<PathBuf>,
    /// The command, and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

pub(crate) fn run(
    Args { dir, user, join, defer_fsync, pass_fd, pass_socket, command: words }: Args,
) -> ! {
    let wrapper = Wrapper::new("run", dir, words);
    if user.is_some() && !geteuid().is_root() {
        wrapper.refuse(Failure::new("only root may pass --user"));
    }
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let mount = statx(&wrapper.directory, "", flags, StatxFlags::empty())
        .unwrap_or_else(|error| wrapper.refuse(Failure::at(&wrapper.path, error.into())));
    let device = format!("{}:{}", mount.stx_dev_major, mount.stx_dev_minor);
    // Without the library, programs are only slower.
    let preloading = preloading::variables(&wrapper.path).unwrap_or_default();
    let prepared = |own_filters| {
        let mut command = wrapper.command();
        for variable in keys::variables().filter(|_| user.is_some()) {
            command.env_remove(variable);
        }
        command
            .envs(preloading.clone())
            .envs(preloading::harmless_filters(own_filters))
            .envs(user.iter().flat_map(|user| user.variables.clone()));
        command
    };
    let ungated = || as_user(prepared(0), user.as_ref());
    if Run::surrounds_caller(&wrapper.directory) {
        wrapper.cannot_run(ungated().exec());
    }
    let run = wrapper
        .begin(Run::begin)
        .unwrap_or_else(|reason| wrapper.run_with_durable_closes(ungated(), reason));
    if defer_fsync && let Err(error) = run.defer_syncs() {
        eprintln!(
            "Warning: fsync will wait for the store, because the mount's daemon cannot defer it: {error}."
        );
    }
    let mut command = prepared(1);
    join_before_exec(&mut command, run.joiner());
    let absolute = |path: &PathBuf| {
        std::path::absolute(path).unwrap_or_else(|error| wrapper.refuse(Failure::at(path, error)))
    };
    let plan = Plan {
        command,
        account: user.as_ref().map(|user| user.account.clone()),
        gated_device: makedev(mount.stx_dev_major, mount.stx_dev_minor),
        exempt_descriptors: pass_fd,
        exempt_sockets: pass_socket
            .iter()
            .map(absolute)
            .chain(control_socket(&wrapper.path, &device))
            .collect(),
        describe_refusal,
    };
    let place =
        join.then(|| take_place(&run, &device, &plan)).transpose().unwrap_or_else(|error| {
            eprintln!(
                "Warning: this command has a run of its own, because it cannot join one: {error}."
            );
            None
        });
    match tarn_gate::run(plan, place, Durability(run)) {
        Ok(status) => foreground::exit_like(status),
        Err(failure) => explain(&wrapper, failure, ungated),
    }
}

/// The daemon knows of every close already, so `tarn status` tells it nothing. Only the mount's owner may choose where that path leads.
fn control_socket(directory: &Path, device: &str) -> Option<PathBuf> {
    let owner = mount_point::find_around(directory).ok()?.owner;
    let folder = socket_folder(owner);
    (folder.symlink_metadata().ok()?.uid() == owner).then(|| folder.join(device))
}

/// The first command's gate will hold this one's output, so its run must answer for this one's losses.
fn take_place(run: &Run, device: &str, plan: &Plan) -> io::Result<Place> {
    let place = Place::take(device, run.tag(), &plan.exempt_sockets)?;
    match (&place, &plan.account) {
        (Place::Later(guest), _) => run.nest_in(guest.token)?,
        // If the daemon is too old for that, the user is warned on joining.
        (Place::First(_), Some(account)) => _ = run.share_with(account.user.uid),
        (Place::First(_), None) => {}
    }
    Ok(place)
}

struct Durability(Run);

impl Barrier for Durability {
    fn pass(&self) -> io::Result<()> {
        self.0.barrier()
    }

    fn note_keeper(&self) {
        _ = self.0.note_keeper();
    }

    fn abort(&self) {
        _ = self.0.abort();
    }

    fn has_failed_call(&self) -> bool {
        self.0.has_failed_call()
    }

    fn settle(&self) -> io::Result<()> {
        self.0.settle()
    }

    fn await_failure(&self) -> io::Error {
        self.0.await_failure()
    }
}

fn as_user(mut command: Command, user: Option<&Login>) -> Command {
    if let Some(account) = user.map(|user| user.account.clone()) {
        // SAFETY: it only makes system calls.
        unsafe { command.pre_exec(move || account.assume()) };
    }
    command
}

fn describe_refusal(socket: &Path) -> String {
    format!(
        "Warning: refused {socket:?}, a socket outside the run. `tarn run --pass-socket` allows one."
    )
}

fn explain(wrapper: &Wrapper, failure: GateFailure, ungated: impl Fn() -> Command) -> ! {
    let because = |reason: String| Failure::from(io::Error::other(reason));
    let ended = |failure: Failure| failure.during("the run was ended, and its last output dropped");
    let without_gate = |reason: &str| -> ! {
        _ = Run::cancel(&wrapper.directory);
        wrapper.run_with_durable_closes(ungated(), reason)
    };
    match failure {
        GateFailure::Exec(code) => wrapper.cannot_run(io::Error::from_raw_os_error(code)),
        GateFailure::Supervised => without_gate(
            "another run or the container's runtime already supervises this process",
        ),
        GateFailure::Mappable(number) => without_gate(
            &format!("descriptor {number} is a file of the volume that could be mapped for writing"),
        ),
        GateFailure::Setup(reason) => wrapper.refuse(because(reason)),
        GateFailure::Unprivileged(reason) => wrapper.refuse(because(reason).hint(
            "A run needs root with CAP_SYS_ADMIN, CAP_NET_ADMIN, CAP_NET_RAW and CAP_SYS_PTRACE, \
             or another user who may make a user namespace.",
        ).hint("Without `tarn run` the command is as safe, and slower.")),
        GateFailure::Unholdable(number, kind) => wrapper.refuse(
            Failure::new(format!("descriptor {number} cannot be held, because it is {kind}"))
                .hint(format!("Close it with {number}>&-, or let it through with --pass-fd {number}.")),
        ),
        GateFailure::Shut(reason) => fail(
            ended(because(reason).during(format_args!("changes in {} may be lost", wrapper.path.display())))
                .hint("All that the run had told of is safe. Mount the volume again if need be, and start another."),
        ),
        GateFailure::Unsaved(reason) => fail(
            because(reason)
                .during(format_args!("changes in {} may be lost", wrapper.path.display()))
                .hint("Repeat the command."),
        ),
        GateFailure::Unserved(status) => fail(
            Failure::new(format!("the command failed ({}) after the mount had failed one of its calls", ExitStatus::from_raw(status)))
                .hint("`tarn status` shows whether the mount serves again. Then repeat the command."),
        ),
        GateFailure::KeeperDied => fail(ended(Failure::new("the process that held its gate was killed"))),
        GateFailure::Abandoned => fail(
            ended(Failure::new("it was told to stop while its output was waiting"))
                .hint("`tarn status` shows whether the store can be reached."),
        ),
        GateFailure::Undelivered => fail(ended(Failure::new("a peer has stopped reading, and may not get the rest"))),
        GateFailure::Unwritten(number, reason) => {
            fail(because(reason).during(format_args!("cannot write the command's output to descriptor {number}")))
        }
    }
}
