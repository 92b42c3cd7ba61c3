//! Runs scenarios side by side, each in namespaces of its own, and judges them.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::thread;

use anyhow::{Context, Result, ensure};

use crate::history::{Channel, History};
use crate::judge::judge;
use crate::rig::{ENVIRONMENT, Options};
use crate::scenario::{SCENARIOS, SHORT_SET, Scenario};

pub(crate) fn find(name: &str) -> Result<&'static Scenario> {
    SCENARIOS.iter().find(|scenario| scenario.name == name).with_context(|| {
        let names: Vec<_> = SCENARIOS.iter().map(|scenario| scenario.name).collect();
        format!("no scenario is called {name}; choose from {}", names.join(", "))
    })
}

/// Returns whether every scenario kept every promise.
pub(crate) fn run(names: &[String], options: &Options, evidence: &Path) -> Result<bool> {
    let scenarios: Result<Vec<_>> = match names {
        [] => SHORT_SET.into_iter().map(find).collect(),
        _ => names.iter().map(|name| find(name)).collect(),
    };
    let scenarios = scenarios?;
    let tarn = fs::canonicalize(&options.tarn);
    let tarn = tarn.with_context(|| format!("cannot find {}", options.tarn.display()))?;
    let options = &Options { tarn, ..options.clone() };
    fs::create_dir_all(evidence)?;
    let evidence = fs::canonicalize(evidence)?;
    thread::scope(|scope| {
        let start = |scenario: &'static Scenario| {
            let evidence = evidence.join(scenario.name);
            scope.spawn(move || {
                let result = run_one(scenario, options, &evidence);
                let (passed, report) =
                    result.unwrap_or_else(|error| (false, format!("{error:#}\n")));
                let word = if passed { "passed" } else { "FAILED" };
                let Scenario { name, .. } = scenario;
                println!(
                    "== {name}, seed {}: {word} ({})\n{report}",
                    options.seed,
                    evidence.display()
                );
                passed
            })
        };
        let running: Vec<_> = scenarios.into_iter().map(start).collect();
        let failures =
            running.into_iter().map(|run| run.join()).filter(|run| !matches!(run, Ok(true)));
        Ok(failures.count() == 0)
    })
}

fn run_one(scenario: &Scenario, options: &Options, evidence: &Path) -> Result<(bool, String)> {
    if evidence.join("rig.log").exists() {
        fs::remove_dir_all(evidence)?;
    }
    fs::create_dir_all(evidence)?;
    let (log_path, scratch) = (evidence.join("rig.log"), evidence.join("scratch"));
    let log = File::create(&log_path)?;
    let mut rig = Command::new("setpriv");
    rig.args(["--pdeathsig", "KILL", "unshare", "--net", "--mount-proc", "--pid", "--kill-child"]);
    rig.arg(std::env::current_exe()?).args(["rig", scenario.name]).arg(evidence).arg(&scratch);
    rig.arg("--tarn").arg(&options.tarn).arg(format!("--seed={}", options.seed));
    rig.args(["--profile", &options.profile]);
    rig.args(options.fast_log.then_some("--fast-log"));
    rig.args(options.azurite.iter().flat_map(|script| ["--azurite".as_ref(), script.as_os_str()]));
    rig.args(options.mounts.map(|mounts| format!("--mounts={mounts}")));
    rig.args(options.rounds.map(|rounds| format!("--rounds={rounds}")));
    let status = rig.envs(ENVIRONMENT).stdout(log.try_clone()?).stderr(log).status()?;
    ensure!(status.success(), "the rig failed ({status}):\n{}", fs::read_to_string(log_path)?);

    // The store is kept after a failure, to be looked into; the caches are not worth their space.
    for entry in fs::read_dir(&scratch)? {
        let path = entry?.path();
        if !path.to_string_lossy().ends_with("store") {
            fs::remove_dir_all(path).ok();
        }
    }
    let verdict = judge(&History::load(&[evidence.into()], 0)?);
    let untested =
        scenario.must_test.iter().filter(|promise| verdict.promises[promise].checks == 0);
    // A Unix socket outside may be refused altogether.
    let channels = Channel::all().filter(|it| scenario.load.telling && *it != Channel::UnixOut);
    let silent =
        channels.map(|it| format!("{it:?}")).filter(|it| !verdict.channels.contains_key(it));
    let untested = untested.map(|promise| format!("{promise:?}")).chain(silent);
    let untested: String = untested.map(|name| name + " was never tested\n").collect();
    let passed = verdict.broken().is_empty() && untested.is_empty();
    let report = format!("{verdict}{untested}");
    fs::write(evidence.join("verdict.txt"), &report)?;
    fs::write(evidence.join("verdict.json"), serde_json::to_vec_pretty(&verdict)?)?;
    if passed {
        fs::remove_dir_all(scratch)?;
    }
    Ok((passed, report))
}
