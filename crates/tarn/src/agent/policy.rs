//! What a caller may have root do. Root may ask for anything that `tarn mount` does.
//!
//! A member of the group must not be able to have root mount over a directory of its choice, read or write a file,
//! run a program (as a profile's `credential_process` does), or sign a request with the machine's keys.

use std::fs;
use std::path::{Path, PathBuf};

use tarn_api::{Kind, MountRequest, RootOptions};
use tarn_cloud::{
    Confinement, Overreach, Service, StoreConfig, VolumeUrl, borrows_machines_identity,
};

use crate::access::Variables;
use crate::failure::Failure;
use crate::when::{ZONE_VARIABLE, is_zone};

/// The user at the other end of the socket.
#[derive(Clone, Copy)]
pub(super) struct Caller(pub(super) u32);

impl Caller {
    pub(super) fn is_root(self) -> bool {
        self.0 == 0
    }

    /// Whether it may see and end a mount of `owner`. One that the agent did not make has none.
    pub(super) fn may_use(self, owner: Option<u32>) -> bool {
        self.is_root() || owner == Some(self.0)
    }
}

pub(super) struct Policy {
    /// Only root can change it, so a name in it cannot come to lead elsewhere after it has been checked.
    group_dir: Option<PathBuf>,
    confinement: Confinement,
}

impl Policy {
    pub(super) fn new(group_dir: Option<PathBuf>) -> Self {
        Self { group_dir, confinement: Confinement::to(StoreConfig::from_env()) }
    }

    /// The request as it is to be carried out.
    pub(super) fn admit(
        &self,
        caller: Caller,
        mut request: MountRequest,
    ) -> Result<MountRequest, Failure> {
        let directory = self.place(caller, &request.directory)?;
        let zone = request.variables.get(ZONE_VARIABLE).cloned();
        if zone.as_ref().is_some_and(|zone| !is_zone(zone)) {
            return Err(Failure::new("the agent does not know that time zone")
                .hint("Give a time with its offset, and set TZ=UTC."));
        }
        let is_azure =
            request.url.parse().is_ok_and(|it: VolumeUrl| it.service() == Service::Azure);
        // A volume in S3 needs these only if its log is in Azure. They may well be set for other programs.
        let given = &mut request.variables;
        let may_reach_azure =
            !borrows_machines_identity(given, true) && self.confine(caller, given.clone()).is_ok();
        if !is_azure && !may_reach_azure {
            given.retain(|name, _| !name.starts_with("AZURE_"));
        }
        if caller.is_root() {
            if borrows_machines_identity(&request.variables, is_azure) {
                return Err(refusal("an Azure account is named, with no key, token or identity")
                    .hint("To use the machine's identity, set AWS_EC2_METADATA_DISABLED=false."));
            }
            return Ok(MountRequest { directory, ..request });
        }
        if request.root_options != RootOptions::default() {
            return Err(refusal(
                "only root may choose a mount's cache, files, addresses or threads",
            ));
        }
        let mut variables = self.confine(caller, request.variables)?;
        variables.extend(zone.map(|zone| (ZONE_VARIABLE.to_owned(), zone)));
        Ok(MountRequest { directory, variables, ..request })
    }

    /// The settings that a daemon gets if the caller gives these.
    pub(super) fn confine(&self, caller: Caller, given: Variables) -> Result<Variables, Failure> {
        if caller.is_root() { Ok(given) } else { self.confinement.admit(given).map_err(explain) }
    }

    /// Resolves a directory that the caller has named.
    pub(super) fn place(&self, caller: Caller, directory: &Path) -> Result<PathBuf, Failure> {
        // Without its dots and spare slashes, so that a directory has only one record.
        let directory: PathBuf = directory.components().collect();
        if !directory.is_absolute() {
            Err(Failure::new("the agent needs an absolute path"))
        } else if caller.is_root() {
            Ok(tarn_fuse::resolve(&directory).unwrap_or(directory))
        } else if self.is_in_group_dir(&directory) && directory.read_link().is_err() {
            Ok(directory)
        } else {
            let allowed = self.group_dir.as_deref().unwrap_or(Path::new("a --group-dir"));
            Err(refusal(format!(
                "only root may name a directory that is not directly in {}",
                allowed.display()
            )))
        }
    }

    /// Members cannot make their own. If this fails, `tarn mount` says that there is none.
    pub(super) fn make_mount_point(&self, directory: &Path) {
        if self.is_in_group_dir(directory) {
            let _ = fs::create_dir(directory);
        }
    }

    pub(super) fn remove_mount_point(&self, directory: &Path) {
        if self.is_in_group_dir(directory) {
            let _ = fs::remove_dir(directory);
        }
    }

    fn is_in_group_dir(&self, directory: &Path) -> bool {
        directory.file_name().is_some() && directory.parent() == self.group_dir.as_deref()
    }
}

fn explain(overreach: Overreach) -> Failure {
    match overreach {
        Overreach::Setting(name) => refusal(format!("only root may give a daemon that {name}"))
            .hint("Unset it. The group's mounts use the agent's endpoint, with keys of their own."),
        Overreach::NoKeys => refusal("only root may mount without giving keys")
            .hint("Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AZURE_STORAGE_KEY or AZURE_STORAGE_SAS_TOKEN."),
    }
}

fn refusal(message: impl std::fmt::Display) -> Failure {
    Failure::of(Kind::Refused, message)
}
