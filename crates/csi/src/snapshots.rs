//! Taking and deleting snapshots, in calls that can be repeated.

use serde::Deserialize;
use tonic::{Code, Status};

use crate::calls::unless;
use crate::command::Tarn;
use crate::proto::Snapshot;
use crate::proto::snapshot::Timestamp;

/// A line of `tarn snapshot --list`.
#[derive(Deserialize)]
struct Listed {
    name: String,
    state: String,
    taken_at: Option<String>,
}

pub(crate) fn take(tarn: &Tarn, volume: String, name: &str) -> Result<Snapshot, Status> {
    let attempt = || {
        unless(Code::AlreadyExists, tarn.run(&["snapshot", &volume, name]))?;
        find(tarn, &volume, name)
    };
    let (snapshot_id, mut found) = (format!("{volume}@{name}"), attempt()?);
    if found.as_ref().is_some_and(|it| it.state == "unfinished") {
        // Another controller may have finished it since.
        unless(
            Code::AlreadyExists,
            tarn.run(&["snapshot", &volume, name, "--delete", "--if-unfinished"]),
        )?;
        found = attempt()?;
    }
    let Some(Listed { taken_at, .. }) = found.filter(|it| it.state == "complete") else {
        return Err(Status::internal(format!("{snapshot_id} is damaged, or was deleted at once")));
    };
    // Not every store dates its objects.
    let taken_at = taken_at.and_then(|it| it.parse().ok()).unwrap_or_else(jiff::Timestamp::now);
    let creation_time = Some(Timestamp { seconds: taken_at.as_second() });
    Ok(Snapshot { snapshot_id, source_volume_id: volume, creation_time, ready_to_use: true })
}

pub(crate) fn delete(tarn: &Tarn, url: &str) -> Result<(), Status> {
    match url.rsplit_once('@') {
        // A name that is listed is a valid one, and so cannot pass for a flag.
        Some((volume, name)) if find(tarn, volume, name)?.is_some() => {
            tarn.run(&["snapshot", volume, name, "--delete"])
        }
        _ => Ok(()),
    }
}

fn find(tarn: &Tarn, volume: &str, name: &str) -> Result<Option<Listed>, Status> {
    Ok(tarn.ask::<Listed>(&["snapshot", volume, "--list"])?.into_iter().find(|it| it.name == name))
}
