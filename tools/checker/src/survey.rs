//! The last word on a volume: everything read from a cold mount, and fsck.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;

use crate::history::{Recorder, Subject};
use crate::session::{Machine, Session};

const WALK_LIMIT: Duration = Duration::from_secs(900);

/// Reads the whole volume with an empty cache. Returns the mount's log.
pub(crate) fn read_everything(machine: &Machine) -> Result<PathBuf> {
    fs::remove_dir_all(machine.cache()).ok();
    let log = machine.evidence_file(machine.next_session(), "log");
    let Some(session) = Session::mount(machine)? else { return Ok(log) };
    walk(session)?;
    Ok(log)
}

/// Reads all that is mounted, and ends the session.
pub(crate) fn walk(session: Session) -> Result<()> {
    let mut client = session.spawn_client(&["walk".into()], false)?;
    if session.finish_client(&mut client, WALK_LIMIT) {
        session.unmount();
    } else {
        session.kill(Some(client), Some("kill of a hung mount"));
    }
    Ok(())
}

pub(crate) fn survey(machine: &Machine) -> Result<()> {
    let recorder = Recorder::for_notes(&machine.evidence.join("fsck.jsonl"))?;
    let fsck = |when: &str| {
        let report = machine.volume.run("fsck", &["--data"]);
        let passed = report.is_ok();
        let report = report.unwrap_or_else(|error| format!("{error:#}"));
        recorder.inspection(Subject::Fsck, passed, format!("{when}: {report:.3000}"));
    };
    fsck("as the load left it");
    read_everything(machine)?;
    fsck("after a cold mount");
    Ok(())
}
