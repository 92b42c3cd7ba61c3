//! `tarn expel`

use std::net::Ipv6Addr;

use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_coordination::Mount;
use tarn_format::Member;

use crate::failure::Failure;
use crate::output::Format;
use crate::runtime;
use crate::volume::{NetworkArgs, Volume};

/// The longest name of a host, with a port.
const ADDRESS_BYTES_MAX: usize = 260;

#[derive(clap::Args)]
#[command(after_help = "\
The others would otherwise wait 30 s for its locks. It returns once they have ended. If a mount there was
alive after all, it has lapsed: nothing that it had confirmed is lost, its runs end with 125, and it writes
again only after `tarn rejoin`, even with --rejoin. Mounts that start there later are not affected.

Examples:
  tarn expel s3://workspaces/ws-42 10.0.0.7
  tarn expel s3://workspaces/ws-42 10.0.0.7:7400    # only one of its mounts")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// The machine, or one mount's address with its port, as `tarn status` shows it
    #[arg(value_parser = parse_address)]
    address: String,
    #[command(flatten)]
    network: NetworkArgs,
    #[command(flatten)]
    format: Format,
}

fn parse_address(text: &str) -> Result<String, &'static str> {
    let is_allowed = |it: char| it.is_ascii_alphanumeric() || ".:-_[]%".contains(it);
    match text.parse::<Ipv6Addr>() {
        Ok(machine) => Ok(format!("[{machine}]")),
        Err(_) if (1..=ADDRESS_BYTES_MAX).contains(&text.len()) && text.chars().all(is_allowed) => {
            Ok(text.into())
        }
        Err(_) => Err("give a host or HOST:PORT, as `tarn status` shows it"),
    }
}

pub(crate) fn run(Args { url, address, network, format }: Args) -> Result<(), Failure> {
    let expelled = runtime::on_few_cores(visit(&url, &address, &network)).map_err(|failure| {
        failure.during(format!("cannot expel the mounts at {address} of {url}"))
    })?;
    let describe = |it: &Member| json!({ "writer": it.writer, "address": it.address });
    let mounts = Vec::from_iter(expelled.iter().map(describe));
    let mut text = Vec::from_iter(
        expelled.iter().map(|it| format!("Expelled writer {} at {}.", it.writer, it.address)),
    );
    if expelled.is_empty() {
        text.push(format!(
            "{url} lists no mount at {address}. One that is asleep or away is expelled when it is back."
        ));
    }
    format.report(json!({ "url": url.to_string(), "address": address, "mounts": mounts }), text)
}

/// Joins the volume as one more mount, so it is safe beside any others.
async fn visit(
    url: &VolumeUrl,
    address: &str,
    network: &NetworkArgs,
) -> Result<Vec<Member>, Failure> {
    let mut setup = Volume::at(url)?.setup(network, None).await?;
    setup.outwaits_stalls = false;
    let mount = Mount::start(setup).await?;
    let expelled = mount.expel(address).await;
    // It has changed no file, so a failure to leave only looks like a crash to the others.
    let _ = mount.leave().await;
    Ok(expelled?)
}
