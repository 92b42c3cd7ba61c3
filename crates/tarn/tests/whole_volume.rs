//! `fsck`, `export` and `destroy`, through the binary and a real store.

use std::fs;
use std::process::Stdio;

use tarn_testbed::{Testbed, VOLUME, succeed};

#[test]
fn a_volume_is_checked_exported_and_destroyed_without_touching_its_neighbours() {
    let testbed = Testbed::new(env!("CARGO_BIN_EXE_tarn"), &["--latency-ms", "0-2"]);
    let run = |arguments: &[&str]| succeed(testbed.tarn().args(arguments));
    let fails = |arguments: &[&str]| {
        let output = testbed.tarn().args(arguments).stdin(Stdio::null()).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    fs::create_dir_all(testbed.scratch().join("tree/directory")).unwrap();
    fs::write(testbed.scratch().join("tree/directory/file"), "content").unwrap();
    let neighbours = ["0", "/log", "/index"].map(|suffix| format!("{VOLUME}{suffix}"));
    for url in neighbours.iter().map(String::as_str).chain([VOLUME]) {
        run(&["create", url, "--from", "tree"]);
    }

    assert!(run(&["fsck", VOLUME, "--data"]).contains("1 files (7 B), 2 directories"));
    run(&["export", VOLUME, "copy"]);
    assert_eq!(fs::read(testbed.scratch().join("copy/directory/file")).unwrap(), b"content");
    assert!(fails(&["export", VOLUME, "copy"]).contains("copy is not empty"));

    assert!(fails(&["destroy", VOLUME]).contains("--yes"));
    run(&["destroy", VOLUME, "--yes"]);
    assert!(fails(&["fsck", VOLUME]).contains("there is no volume there"));
    for url in &neighbours {
        run(&["fsck", url, "--data"]);
    }
}
