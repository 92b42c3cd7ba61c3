//! The closes that a user has spared the wait for the store, and those that still wait.

mod barriers;
mod batches;
mod outsiders;
mod rebuildable;
mod running;

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use tarn_fuse::Run;
use tarn_testbed::{Mount, Testbed};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");
const FILES: u64 = 200;
const AS_NOBODY: &str = "setpriv --reuid nobody --regid nogroup --clear-groups";

/// A testbed, with two programs that any user may run.
struct Rig {
    testbed: Testbed,
    /// The `tarn` command.
    tarn: String,
    /// `fill DIRECTORY` writes, closes and reads back [`FILES`] files there, one after another.
    fill: String,
}

impl Rig {
    fn new() -> Self {
        let testbed = Testbed::with_volume(TARN);
        let [tarn, fill] = ["tarn", "fill"].map(|name| testbed.scratch().join(name));
        fs::hard_link(TARN, &tarn).or_else(|_| fs::copy(TARN, &tarn).map(drop)).unwrap();
        let script = format!(
            "#!/bin/bash -e\nmkdir -p $1
             for n in {{1..{FILES}}}; do echo $n >> $1/$n; read line < $1/$n; done"
        );
        fs::write(&fill, script).unwrap();
        for path in [testbed.scratch(), &fill] {
            fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
        }
        let [tarn, fill] = [tarn, fill].map(|path| path.display().to_string());
        Self { testbed, tarn, fill }
    }

    /// Whether each close of the one `fill` in `work` waited for the store. Closes that wait one after
    /// another cannot share a PUT, and those that do not wait share a few.
    fn waits(&self, mount: &Mount<'_>, work: impl FnOnce()) -> bool {
        let puts = || self.testbed.vitals(mount)["store"]["puts"].as_u64().unwrap();
        let before = puts();
        work();
        puts() - before >= FILES
    }

    /// The same, for a script.
    #[track_caller]
    fn script_waits(&self, mount: &Mount<'_>, script: &str) -> bool {
        self.waits(mount, || drop(mount.run(script)))
    }
}

fn begin_run(mount: &Mount<'_>) -> Run {
    Run::begin(File::open(mount.path()).unwrap()).unwrap()
}

/// A member of `run` that has no gate, and gives `script` to `interpreter`.
fn member(run: &Run, mount: &Mount<'_>, interpreter: &str, script: &str) -> Command {
    let (mut command, join) = (Command::new(interpreter), run.joiner());
    command.args(["-c", script]).current_dir(mount.path());
    let join = move || {
        join();
        Ok(())
    };
    // SAFETY: joining makes one system call.
    unsafe { command.pre_exec(join) };
    command
}

/// Lets other users through the directory that holds the mount point, and write in the mount.
fn open_to_all(mount: &Mount<'_>) {
    mount.run("chmod 755 ..; chmod 777 .");
}

#[track_caller]
fn assert_filled(mount: &Mount<'_>, directory: &str) {
    for number in 1..=FILES {
        let path = mount.join(format!("{directory}/{number}"));
        assert_eq!(fs::read_to_string(path).unwrap(), format!("{number}\n"));
    }
}
