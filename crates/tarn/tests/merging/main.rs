//! Comparing and merging relatives, through real mounts.

mod diff;
mod interruptions;
mod kinds;
mod model;
mod random;
mod relatives;
mod tree;

use std::path::Path;
use std::process::{Command, Output};

use tarn_testbed::{Mount, Placement, Testbed, succeed};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");
/// A merge syncs every mount on its machine that has its source's URL, whatever the store. So no other tests use these.
const VOLUME: &str = "s3://bucket/merged-parent";
const FORK: &str = "s3://bucket/merged-fork";
const SIBLING: &str = "s3://bucket/merged-sibling";
const CONFLICT: i32 = 8;

fn new_testbed(flags: &[&str]) -> Testbed {
    Testbed::with_volume_at(TARN, VOLUME, flags)
}

fn mount<'a>(testbed: &'a Testbed, url: &str) -> Mount<'a> {
    testbed.mount_placed(Placement { url, ..Placement::default() })
}

fn session(testbed: &Testbed, url: &str, script: &str) {
    let mount = mount(testbed, url);
    mount.run(script);
    mount.unmount();
}

#[track_caller]
fn tarn(testbed: &Testbed, args: &[&str]) -> String {
    succeed(testbed.tarn().args(args))
}

/// Mounts of a volume that `script` has filled, and of its fork.
fn forked<'a>(testbed: &'a Testbed, script: &str) -> [Mount<'a>; 2] {
    let ours = testbed.mount();
    ours.run(&format!("{script}\nsync ."));
    tarn(testbed, &["fork", VOLUME, FORK]);
    [ours, mount(testbed, FORK)]
}

fn merge_command(testbed: &Testbed, url: &str, directory: &Path) -> Command {
    let mut command = testbed.tarn();
    command.args(["merge", url]).arg(directory);
    command
}

/// Gives what it has printed, with spaces for tabs and commas between the lines.
#[track_caller]
fn ended_with(status: i32, output: Output) -> String {
    let [printed, said] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert_eq!(output.status.code(), Some(status), "{printed}{said}");
    printed.trim_end().replace('\t', " ").replace('\n', ", ")
}

/// Merges [`FORK`] into all of `ours`.
#[track_caller]
fn merge(testbed: &Testbed, ours: &Mount<'_>, flags: &[&str], status: i32) -> String {
    ended_with(status, merge_command(testbed, FORK, ours.path()).args(flags).output().unwrap())
}
