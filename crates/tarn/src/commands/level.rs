//! `tarn level`

use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_coordination::Mount;
use tarn_format::{Head, Level, Levels, Member};

use crate::failure::Failure;
use crate::volume::{NetworkArgs, Volume};
use crate::{output, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
Each release speaks a range of levels, which `tarn --version` shows, and can use a volume at any of
them. A volume of an earlier level is raised to the lowest by its first writable mount. Otherwise a
level rises only by this command, once every mount of the volume speaks the new one. It
never falls, so raise it only when no machine will go back to a release that does not speak it.

Examples:
  tarn level s3://workspaces/ws-42
  tarn level s3://workspaces/ws-42 --raise 3")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// First raise it to this level, unless it is there already or beyond
    #[arg(long, value_name = "LEVEL")]
    raise: Option<u32>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    network: NetworkArgs,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    let verb = if args.raise.is_some() { "raise" } else { "read" };
    let head = runtime::on_few_cores(visit(&args))
        .map_err(|failure| failure.during(format!("cannot {verb} the level of {}", args.url)))?;
    let members: Vec<_> = head.members.iter().filter(|member| member.may_return()).collect();
    let highest = members.iter().map(|member| member.levels.highest);
    let reachable = highest.fold(Levels::SPOKEN.highest, Level::min);
    if args.json {
        let describe = |Member { writer, address, levels, end, .. }: &Member| json!({ "writer": writer, "address": address, "levels": levels, "suspended": end.is_some() });
        let report = json!({
            "url": args.url.to_string(),
            "level": head.level,
            "can_rise_to": reachable,
            "this_build": Levels::SPOKEN,
            "members": members.into_iter().map(describe).collect::<Vec<_>>(),
        });
        return output::print([report.to_string()]);
    }
    let prospect = if reachable > head.level {
        format!(", and can rise to {reachable}")
    } else {
        String::new()
    };
    let summary = [
        format!("Level     {}{prospect}", head.level),
        format!("Build     speaks {}", Levels::SPOKEN),
    ];
    output::print(summary.into_iter().chain(members.into_iter().map(describe_member)))
}

fn describe_member(Member { writer, address, levels, end, .. }: &Member) -> String {
    let label = if end.is_some() { "Suspended" } else { "Mount" };
    format!("{label:<10}writer {writer} at {address} speaks {levels}")
}

/// To raise the level it joins the volume as one more mount, so it is safe beside any others.
async fn visit(Args { url, raise, network, .. }: &Args) -> Result<Head, Failure> {
    let volume = Volume::at(url)?;
    let head = volume.head().await?;
    let Some(level) = raise.map(Level).filter(|level| *level > head.level) else { return Ok(head) };
    if !Levels::SPOKEN.contains(level) {
        return Err(Failure::new(format!("this build speaks only {}", Levels::SPOKEN))
            .hint(format!("Run this with a release that speaks level {level}.")));
    }
    let mount = Mount::start(Volume::at(url)?.setup(network, None).await?).await?;
    let raised = mount.raise_level(level).await;
    // It has changed no file, so a failure to leave only looks like a crash to the others.
    let _ = mount.leave().await;
    raised?;
    volume.head().await
}
