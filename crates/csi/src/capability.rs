//! The ways in which a volume can be used.

use tarn_api::Options;
use tonic::Status;

use crate::calls::missing;
use crate::proto::VolumeCapability;
use crate::proto::volume_capability::access_mode::Mode;

/// The options of a mount that has `capability`, if there can be one.
pub(crate) fn options(capability: &VolumeCapability) -> Result<Options, Status> {
    let Some(mount) = capability.mount.as_ref().filter(|it| matches!(&*it.fs_type, "" | "tarn"))
    else {
        return Err(Status::invalid_argument(
            "a volume's mode must be Filesystem, and its fsType `tarn` or none",
        ));
    };
    let mut options = Options::default();
    match capability.access_mode.ok_or_else(|| missing("access_mode"))?.mode() {
        Mode::SingleNodeReaderOnly | Mode::MultiNodeReaderOnly => options.read_only = true,
        Mode::SingleNodeWriter | Mode::MultiNodeSingleWriter | Mode::MultiNodeMultiWriter => {}
        Mode::Unknown => return Err(Status::invalid_argument("that access mode is not offered")),
    }
    for flag in mount.mount_flags.iter().flat_map(|flags| flags.split(',')) {
        match flag {
            "ro" => options.read_only = true,
            "async-close" => options.async_close = true,
            "frugal" => options.frugal = true,
            "rejoin" => options.rejoin = true,
            "id-mapped" => options.id_mapped = true,
            "best-effort" => options.best_effort = true,
            "rw" | "nosuid" | "nodev" | "noatime" => {}
            _ => {
                // The specification counts an option's value as a secret.
                let name = flag.split('=').next().unwrap_or_default();
                return Err(Status::invalid_argument(format!(
                    "the mount option {name:?} is not one of ro, async-close, frugal, rejoin, id-mapped and best-effort"
                )));
            }
        }
    }
    Ok(options)
}

/// Fails unless a volume can be used in each of these ways.
pub(crate) fn check_all(capabilities: &[VolumeCapability]) -> Result<(), Status> {
    capabilities.iter().try_for_each(|capability| options(capability).map(drop))
}
