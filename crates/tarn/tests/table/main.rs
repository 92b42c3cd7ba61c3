//! The preloaded library, and the tables from which it answers.

mod confinement;
mod freshness;
mod misses;
mod programs;

use std::fs;

use tarn_testbed::{Mount, Testbed};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");
const AS_NOBODY: &str = "setpriv --reuid nobody --regid nogroup --clear-groups";

/// A testbed that every user may enter, with a copy of `tarn` that they may run.
fn testbed() -> Testbed {
    let testbed = Testbed::with_volume(TARN);
    let tarn = testbed.scratch().join("tarn");
    fs::hard_link(TARN, &tarn).or_else(|_| fs::copy(TARN, &tarn).map(drop)).unwrap();
    testbed
}

/// A script for a mount, which finds `tarn` in its path and a local directory in `$local`.
fn shell(testbed: &Testbed, script: &str) -> String {
    let local = testbed.scratch().display();
    format!(
        "export local={local} PATH={local}:/usr/bin:$PATH XDG_CACHE_HOME={local}/home
         chmod 755 $local ..; mkdir -p -m 777 $local/home; exec 2>&1\n{script}"
    )
}

/// The same for a Python `program`, which may use `calls.py`, and is started by the words in `launcher`.
fn python(testbed: &Testbed, launcher: &str, program: &str) -> String {
    let calls = include_str!("calls.py");
    shell(testbed, &format!("{launcher} python3 -u - <<'END'\n{calls}\nif True:{program}\nEND"))
}

/// Runs `program` under `tarn preload`. It must print nothing.
#[track_caller]
fn check(testbed: &Testbed, mount: &Mount<'_>, program: &str) {
    assert_eq!(mount.run(&python(testbed, "tarn preload . --", program)), "");
}
