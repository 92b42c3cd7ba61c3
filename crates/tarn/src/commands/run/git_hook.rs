//! Turns on `tarn fsmonitor` and parallel checkouts for every git in a run, by its environment, so that no repository's settings change.

use std::env;
use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};

const COUNT: &str = "GIT_CONFIG_COUNT";
/// A checkout mostly waits for the daemon, which can answer several callers at once.
const CHECKOUT_WORKERS: &str = "8";

/// They add to the settings that the environment has, and replace none.
pub(super) fn variables() -> Vec<(String, OsString)> {
    let count = env::var(COUNT).ok().filter(|count| !count.is_empty());
    // Git itself reports a count that is no number, or that exceeds the keys.
    let (Ok(mut count), Some(hook)) = (count.map_or(Ok(0u64), |it| it.parse()), hook()) else {
        return Vec::new();
    };
    let keys = (0..count).map(|at| env::var_os(format!("GIT_CONFIG_KEY_{at}")));
    let Some(keys) = keys.collect::<Option<Vec<_>>>() else { return Vec::new() };
    let mut variables = Vec::new();
    let settings = [
        ("core.fsmonitor", hook),
        ("core.untrackedCache", "true".into()),
        ("checkout.workers", CHECKOUT_WORKERS.into()),
    ];
    for (key, value) in settings {
        if !keys.iter().any(|present| present.eq_ignore_ascii_case(key)) {
            variables.push((format!("GIT_CONFIG_KEY_{count}"), key.into()));
            variables.push((format!("GIT_CONFIG_VALUE_{count}"), value));
            count += 1;
        }
    }
    variables.push((COUNT.into(), count.to_string().into()));
    variables
}

/// Git gives this to a shell.
fn hook() -> Option<OsString> {
    let tarn = env::current_exe().ok()?;
    let words = [tarn.as_os_str().as_bytes(), b"fsmonitor"];
    Some(OsString::from_vec(shlex::bytes::try_join(words).ok()?))
}
