//! Records what `tarn watch` reports of the claims, which are each made once.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::thread;

use anyhow::Result;
use serde::Deserialize;

use crate::history::{Notice, Recorder, SessionId, now};

#[derive(Deserialize)]
struct Line {
    /// Absent for `ready` and `rescan`, which stand for everything.
    #[serde(default)]
    path: String,
}

/// Watches until it is dropped.
pub(crate) struct Watcher(Child);

impl Watcher {
    pub(crate) fn start(
        mut watch: Command,
        session: SessionId,
        recorder: Recorder,
    ) -> Result<Self> {
        let mut child = watch.arg("--json").stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let output = BufReader::new(child.stdout.take().expect("stdout is a pipe"));
        thread::spawn(move || {
            let lines = output.lines().map_while(|line| serde_json::from_str(&line.ok()?).ok());
            for Line { path } in lines {
                if path.is_empty() || path.starts_with("claims") {
                    recorder.notice(Notice { session, at: now(), path });
                }
            }
        });
        Ok(Self(child))
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.0.kill().ok();
        // It may be inside a call on a hung mount, so it is not waited for here.
        self.0.try_wait().ok();
    }
}
