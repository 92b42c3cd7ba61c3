//! What a caller may have root do. Root may ask for anything that `tarn mount` does.
//!
//! A member of the group must not be able to have root mount over a directory of its choice, read or write a file,
//! run a program (as a profile's `credential_process` does), or sign a request with the machine's keys.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tarn_api::{Kind, MountRequest, RootOptions};
use tarn_s3::S3Config;

use crate::failure::Failure;

/// The settings that a member may choose, after `AWS_` or `TARN_LOG_`. None names a file, a program or a host.
const FREE_SETTINGS: &[&str] = &[
    "ACCESS_KEY_ID",
    "SECRET_ACCESS_KEY",
    "SESSION_TOKEN",
    "CREDENTIAL_EXPIRATION",
    "SERVER_SIDE_ENCRYPTION",
    "SSE_KMS_KEY_ID",
    "SSE_BUCKET_KEY_ENABLED",
    "SSE_CUSTOMER_KEY_BASE64",
];
/// These become part of a host's name, so a member may choose only plain words.
const REGION_SETTINGS: &[&str] = &["REGION", "DEFAULT_REGION"];
/// The way to the store, which a member's daemon gets from the agent.
const ROUTE_SETTINGS: &[&str] = &[
    "ENDPOINT",
    "ENDPOINT_URL",
    "ENDPOINT_URL_S3",
    "ALLOW_HTTP",
    "CA_BUNDLE",
    "USE_DUALSTACK_ENDPOINT",
    "VIRTUAL_HOSTED_STYLE_REQUEST",
];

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
    route: BTreeMap<String, String>,
}

impl Policy {
    pub(super) fn new(group_dir: Option<PathBuf>) -> Self {
        let mut route = S3Config::from_env().into_variables();
        route.retain(|name, _| {
            setting(name).map_or(name != "HOME", |it| ROUTE_SETTINGS.contains(&it))
        });
        Self { group_dir, route }
    }

    /// The request as it is to be carried out.
    pub(super) fn admit(
        &self,
        caller: Caller,
        request: MountRequest,
    ) -> Result<MountRequest, Failure> {
        let directory = self.place(caller, &request.directory)?;
        if caller.is_root() {
            return Ok(MountRequest { directory, ..request });
        }
        if request.root_options != RootOptions::default() {
            return Err(refusal(
                "only root may choose a mount's cache, files, addresses or threads",
            ));
        }
        Ok(MountRequest { directory, variables: self.confine(request.variables)?, ..request })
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

    /// The environment for a member's daemon. A setting that would be ignored is refused.
    fn confine(
        &self,
        given: BTreeMap<String, String>,
    ) -> Result<BTreeMap<String, String>, Failure> {
        let mut variables = self.route.clone();
        for (name, value) in given {
            let Some(setting) = setting(&name) else { continue };
            let is_word = value.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
            let is_free =
                FREE_SETTINGS.contains(&setting) || (REGION_SETTINGS.contains(&setting) && is_word);
            if !is_free && self.route.get(&name) != Some(&value) {
                return Err(refusal(format!("only root may give a daemon that {name}"))
                    .hint("Unset it. The group's mounts use the agent's endpoint, with keys of their own."));
            }
            variables.insert(name, value);
        }
        let config = S3Config::from_variables(variables.clone());
        if !(config.has_keys() && config.for_fast_log().has_keys()) {
            return Err(refusal("only root may mount without giving keys")
                .hint("Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."));
        }
        Ok(variables)
    }
}

fn setting(variable: &str) -> Option<&str> {
    variable.strip_prefix("AWS_").or(variable.strip_prefix("TARN_LOG_"))
}

fn refusal(message: impl std::fmt::Display) -> Failure {
    Failure::of(Kind::Refused, message)
}
