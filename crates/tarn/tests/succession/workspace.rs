//! A container with a shell, a dev server, a watcher and a SQLite writer, whose daemon is replaced again and again.

use std::fs;

use tarn_testbed::{Testbed, wait_until};

use crate::{Change, TARN};

fn workspace_goes_through(rounds: usize) {
    let testbed = Testbed::with_volume(TARN);
    let (mut here, mut there) = (Change::Kill.mount(&testbed), testbed.mount());
    let local = testbed.scratch().join("workspace");
    fs::create_dir_all(local.join("volume")).unwrap();
    fs::write(local.join("workspace.py"), include_str!("workspace.py")).unwrap();
    there.run("mkdir src notes; echo 0 >src/page");
    let mut container = here.spawn(&format!(
        "cd {}; exec unshare --mount --pid --net --ipc --uts --kill-child --mount-proc \
         sh -ec 'ip link set lo up; mount --bind {} volume; exec python3 workspace.py'",
        local.display(),
        here.path().display()
    ));
    assert_eq!(container.line().unwrap(), "ready");
    let mut edits = 0;
    let mut tell = |word: &str, there: &tarn_testbed::Mount<'_>| {
        edits += 1;
        there.run(&format!("echo {edits} >page; mv page src; touch src/edit-{edits}"));
        fs::write(local.join("draft"), format!("{word} {edits}")).unwrap();
        fs::rename(local.join("draft"), local.join("cue")).unwrap();
        container.line().expect("the workspace has failed")
    };
    for (change, word) in [(Change::Upgrade, "strict"), (Change::Kill, "lenient")] {
        for round in 0..rounds {
            assert_eq!(tell(word, &there), "well");
            match change {
                Change::Upgrade => here.upgrade(),
                Change::Kill => {
                    here.kill_and_await_heir();
                    here.run(&format!("{TARN} rejoin ."));
                }
            }
            if round % 5 == 1 {
                there.upgrade();
            }
        }
    }
    println!("{}", tell("stop", &there));
    wait_until("the container has ended", || container.line().is_none());
    let cold = testbed.start_cold([here, there]);
    cold.run(&format!("python3 {0}/workspace.py {0}/confirmed", local.display()));
}

#[test]
fn a_workspace_goes_through_5_upgrades_and_5_kills() {
    workspace_goes_through(5);
}

#[test]
#[ignore = "it takes minutes"]
fn a_workspace_goes_through_50_upgrades_and_50_kills() {
    workspace_goes_through(50);
}
