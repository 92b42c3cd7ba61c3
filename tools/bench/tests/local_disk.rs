//! A local disk gives right answers, so any complaint about one is a bug in the benchmark.

use std::process::Command;

/// Runs a benchmark at the small size, and returns how many samples of `row` each section has.
fn sample_counts(arguments: &str, row: &str) -> Vec<u64> {
    let json = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tarn-bench"));
    command.args(arguments.split(' ')).args(["--target=disk", "--size=small", "--json"]);
    let output = command.arg(json.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_reader(json).unwrap();
    let figures = report["figures"].as_array().unwrap().iter();
    figures.filter(|one| one["row"] == row).map(|one| one["count"].as_u64().unwrap()).collect()
}

#[test]
fn the_main_job_has_a_cold_and_a_warm_total_for_every_resume() {
    let arguments = "resume --mounts=1,5 --resumes=3 --side-by-side=2 --archives=3";
    assert_eq!(sample_counts(arguments, "TOTAL"), [3, 3, 3, 3]);
}

#[test]
fn resumes_without_warm_rounds_pass_their_audits() {
    assert_eq!(sample_counts("resume --mounts=1,5 --resumes=2 --cold-only", "TOTAL"), [2, 2]);
}

#[test]
fn a_hot_mount_has_more_than_its_share() {
    let count = |share| {
        let arguments = format!("busy --mounts=4 --seconds=1 --warm-up=0 --load=0.1 {share}");
        sample_counts(&arguments, "every operation")[0]
    };
    assert!(count("--zipf --hot-mount=5") > 2 * count("--zipf"));
}

#[test]
fn a_busy_run_passes_its_audit() {
    let arguments = "busy --mounts=4 --seconds=1 --warm-up=0 --hot=replace --event=leave";
    assert_ne!(sample_counts(arguments, "write the hot file"), [] as [u64; 0]);
}
