//! What a miss costs, in requests.

use std::fs;

use tarn_testbed::{Testbed, run_script, succeed};

use crate::{TARN, shell};

const PATHS: u64 = 40;

#[test]
fn a_deep_path_in_a_cold_index_takes_one_request() {
    let tree = tempfile::tempdir().unwrap();
    // The names make the index too large to be decoded at the start, and keep the paths in different blocks.
    let script = format!(
        "for n in $(seq {PATHS}); do
             mkdir -p $n/a/b/c/d && cd $n/a/b/c/d && echo $n > file
             head -c 9000 /dev/urandom | od -An -v -w30 -tx1 | tr -d ' ' | xargs touch
             cd - > /dev/null
         done"
    );
    run_script(tree.path(), &script);
    let testbed = Testbed::with_volume_made_with(TARN, &["--from", tree.path().to_str().unwrap()]);
    fs::copy(TARN, testbed.scratch().join("tarn")).unwrap();
    let mount = testbed.mount();

    let stat = format!("tarn preload . -- stat -c %s $(seq -f %g/a/b/c/d/file {PATHS}) | uniq");
    assert_eq!(mount.run(&shell(&testbed, &stat)).split_whitespace().collect::<String>(), "23");
    let screen = succeed(testbed.tarn().args(["top", "--count", "1"]).arg(mount.path()));
    let total = |operation| {
        let line = screen.lines().find(|line| line.starts_with(operation));
        line.map_or(0, |line| line.split_whitespace().last().unwrap().parse::<u64>().unwrap())
    };
    // One that meets a stall makes the real call, which looks up all six names.
    assert!(total("xattr") < 2 * PATHS && total("lookup") < 2 * PATHS, "{screen}");
}
