//! `tarn status`

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use indicatif::{HumanBytes, HumanCount};
use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_format::Encryption;
use tarn_fs::{Leases, MountState, Mounted, Suspension, Vitals, VolumeStatus};
use tarn_volume::Sizes;

use crate::control::Daemon;
use crate::failure::Failure;
use crate::observer::{Question, Sample, losses, sizes};
use crate::volume::{NetworkArgs, Volume};
use crate::{mount_point, output, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
It writes nothing and disturbs no mount. Given a directory, it needs no keys to the store.

Examples:
  tarn status /mnt/ws-42
  tarn status s3://workspaces/ws-42 --json | jq -r '.mounts[].address'")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME, or a directory in a mount of it
    #[arg(value_name = "URL|DIR")]
    target: String,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

struct Status {
    url: String,
    volume: VolumeStatus,
    this_mount: Option<Vitals>,
    sizes: Result<Sizes, String>,
    losses: Result<Vec<String>, String>,
    /// Only a mount knows these.
    rebuildable: Option<Vec<String>>,
    inert_marks: Option<Vec<String>>,
}

pub(crate) fn run(Args { target, json }: Args) -> Result<(), Failure> {
    let status = match target.contains("://") {
        true => runtime::on_few_cores(ask_store(&target)),
        false => ask_daemon(Path::new(&target)),
    };
    let status = status.map_err(|failure| failure.during(format!("cannot inspect {target}")))?;
    output::print([if json { status.json() } else { status.text() }])
}

async fn ask_store(url: &str) -> Result<Status, Failure> {
    let url: VolumeUrl = url.parse().map_err(Failure::new)?;
    // It only dials, so nobody need be able to reach it.
    let network = NetworkArgs::at(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
    let setup = Volume::at(&url)?.setup(&network, None).await?;
    let volume = VolumeStatus::take(&setup).await?;
    let (sizes, losses) = tokio::join!(sizes(&setup.store), losses(&setup.store));
    Ok(Status {
        url: url.to_string(),
        volume,
        sizes,
        losses,
        this_mount: None,
        rebuildable: None,
        inert_marks: None,
    })
}

fn ask_daemon(directory: &Path) -> Result<Status, Failure> {
    let entry = mount_point::find_around(directory)?;
    let volume: Result<VolumeStatus, String> = Daemon::connect(&entry)?.ask(Question::Status)?;
    let Sample { vitals, .. } = Daemon::connect(&entry)?.ask(Question::Sample)?;
    require_not_left_behind(&vitals)?;
    let volume = volume.map_err(|failure| {
        Failure::relayed(&failure).hint(format!("This mount is {}.", describe_mount(&vitals)))
    })?;
    let rebuildable = Daemon::connect(&entry)?.ask(Question::Rebuildable)?;
    let inert_marks = Daemon::connect(&entry)?.ask(Question::InertMarks)?;
    let sizes: Result<Sizes, String> = Daemon::connect(&entry)?.ask(Question::Sizes)?;
    // It reads the same index, and would wait as long again.
    let losses = match &sizes {
        Ok(_) => (Daemon::connect(&entry)?.ask(Question::Losses)).unwrap_or_else(|_| {
            Err("the daemon does not say, and may be of the last release".into())
        }),
        Err(why) => Err(why.clone()),
    };
    Ok(Status {
        url: entry.source,
        volume,
        sizes,
        losses,
        this_mount: Some(vitals),
        rebuildable,
        inert_marks,
    })
}

impl Status {
    fn json(&self) -> String {
        let Self { url, volume, sizes, losses, this_mount, rebuildable, inert_marks } = self;
        let counted = sizes.as_ref().ok();
        let time = |seconds_ago: Option<u64>| output::time_ago(Duration::from_secs(seconds_ago?));
        let suspended = volume.suspended.iter().map(|suspension| {
            let mut json = json!(suspension);
            json["suspended_at"] = time(suspension.seconds_ago).into();
            json
        });
        let status = json!({
            "url": url,
            "fast_log": volume.fast_log,
            "level": volume.level,
            "epoch": volume.epoch,
            "steward": volume.steward,
            "steward_answered": volume.steward_answered,
            "steward_speaks_only": volume.steward_speaks_only,
            "head_age_seconds": volume.head_age_seconds,
            "head_written_at": time(volume.head_age_seconds),
            "mounts": volume.mounts,
            "suspended": Vec::from_iter(suspended),
            "at_last_compaction": counted.map(|it| json!({ "inodes": it.inodes, "live_bytes": it.live_bytes })),
            "at_last_checkpoint": counted,
            "not_counted_because": sizes.as_ref().err(),
            "lost_writes": losses.as_ref().ok(),
            "encryption": volume.encryption,
            "client_side_encryption": volume.has_key,
            "this_mount": this_mount,
            "rebuildable": rebuildable,
            "inert_marks": inert_marks,
        });
        status.to_string()
    }

    fn text(&self) -> String {
        let Self { url, volume, sizes, losses, this_mount, rebuildable, inert_marks } = self;
        let mut lines = vec![("Volume", url.clone())];
        lines.extend(volume.fast_log.iter().map(|log| ("Log", log.clone())));
        lines.extend(volume.has_key.then(|| ("Encrypted", "by its mounts, with a key".to_owned())));
        let Encryption { objects, log } = &volume.encryption;
        lines.extend(objects.iter().map(|cipher| ("Encrypted", cipher.to_string())));
        lines.extend(log.iter().map(|cipher| ("Encrypted", format!("{cipher}, in the log"))));
        lines.extend(this_mount.iter().map(|vitals| ("Here", describe_mount(vitals))));
        lines.push(("Level", volume.level.to_string()));
        lines.push(("Steward", describe_steward(volume)));
        lines.extend(volume.mounts.iter().map(|mounted| ("Mount", describe_member(mounted))));
        lines.extend(
            volume.suspended.iter().map(|suspended| ("Suspended", describe_suspended(suspended))),
        );
        match sizes {
            Ok(sizes) => lines.extend(describe_sizes(sizes)),
            Err(why) => lines.push(("Files", format!("NOT COUNTED: {why}"))),
        }
        let lost = |path| {
            format!("{path:?} has lost writes: write it again, or accept it with `sync FILE`")
        };
        match losses {
            Ok(paths) => lines.extend(paths.iter().map(|path| ("Lost", lost(path)))),
            Err(why) => lines.push(("Lost", format!("NOT LISTED: {why}"))),
        }
        let marked = |path: &String| ("Marked", format!("{path:?} is rebuildable"));
        lines.extend(rebuildable.iter().flatten().map(marked));
        let inert =
            |path| ("Inert", format!("{path:?} has changed owner, so it must be marked again"));
        lines.extend(inert_marks.iter().flatten().map(inert));
        let lines: Vec<_> =
            lines.iter().map(|(label, line)| format!("{label:<10}{line}")).collect();
        lines.join("\n")
    }
}

fn describe_sizes(sizes: &Sizes) -> [(&'static str, String); 3] {
    let [in_files, live, inherited, stored] =
        [sizes.file_bytes, sizes.live_bytes, sizes.inherited_bytes, sizes.stored_bytes]
            .map(HumanBytes);
    let inodes = HumanCount(sizes.inodes);
    let files =
        format!("{inodes} with directories, {in_files} ({live} as stored), at the last checkpoint");
    let stored = match sizes.inherited_bytes {
        0 => format!("{stored} under its prefix"),
        _ => format!("{stored} under its prefix; it also uses {inherited} of its ancestors'"),
    };
    [
        ("Files", files),
        ("Stored", stored),
        ("History", format!("{} of that", HumanBytes(sizes.history_bytes))),
    ]
}

/// Whatever is now at such a mount's URL is not its volume.
pub(super) fn require_not_left_behind(vitals: &Vitals) -> Result<(), Failure> {
    match vitals.lapse.as_ref().filter(|_| vitals.is_left_behind) {
        Some(why) => Err(Failure::new(why).hint("Unmount it first.")),
        None => Ok(()),
    }
}

pub(super) fn describe_mount(vitals: &Vitals) -> String {
    let nobody = if vitals.is_dormant { "dormant" } else { "unregistered" };
    let mut parts = vec![vitals.writer.map_or(nobody.into(), |id| format!("writer {id}"))];
    parts.extend(vitals.is_steward.then(|| "the steward".into()));
    let is_waiting = !vitals.is_served && !vitals.is_left_behind;
    parts.extend(is_waiting.then(|| "waiting for a steward or the store".into()));
    parts.extend((vitals.revivals > 0).then(|| format!("back from lapse {}", vitals.revivals)));
    parts.extend(vitals.lapse.iter().map(|reason| format!("LAPSED because {reason}")));
    parts.join(", ")
}

fn describe_steward(volume: &VolumeStatus) -> String {
    let Some(steward) = &volume.steward else { return "none: the volume is paused".into() };
    let line = format!("writer {} at {}, epoch {}", steward.writer, steward.address, volume.epoch);
    if let Some(levels) = volume.steward_speaks_only {
        return format!("{line}, of another release, which speaks {levels}");
    }
    match (volume.steward_answered, volume.head_age_seconds) {
        (true, _) => line,
        (false, None) => format!("{line}, NOT ANSWERING"),
        (false, Some(age)) => format!("{line}, NOT ANSWERING; it wrote the head {age} s ago"),
    }
}

fn describe_member(Mounted { writer, address, state, leases, lapse, .. }: &Mounted) -> String {
    let mut parts = vec![format!("writer {writer} at {address}")];
    parts.push(String::from(match state {
        Some(MountState::Busy) => "busy",
        Some(MountState::Idle) => "idle",
        Some(MountState::Joining) => "joining",
        Some(MountState::Silent) => "SILENT",
        None => "listed in the head",
    }));
    parts.extend(leases.map(|Leases { shared, exclusive, awaited }| {
        format!("leases: {exclusive} exclusive, {shared} shared, {awaited} awaited")
    }));
    parts.extend(lapse.iter().map(|reason| format!("LAPSED because {reason}")));
    parts.join(", ")
}

fn describe_suspended(Suspension { writer, address, reason, seconds_ago }: &Suspension) -> String {
    match reason.as_ref().zip(*seconds_ago) {
        Some((reason, ago)) => {
            format!("writer {writer} at {address}, {ago} s ago, because {reason}")
        }
        None => format!("writer {writer} at {address}"),
    }
}
