//! The settings that somebody who is not trusted may give to a process that runs as root.

use std::collections::BTreeMap;

use crate::config::S3Config;

/// The settings that they may choose, after `AWS_` or `TARN_LOG_`. None names a file, a program or a host.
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
/// These become part of a host's name, so they may choose only plain words.
const REGION_SETTINGS: &[&str] = &["REGION", "DEFAULT_REGION"];
/// The way to the store, which is chosen for them.
const ROUTE_SETTINGS: &[&str] = &[
    "ENDPOINT",
    "ENDPOINT_URL",
    "ENDPOINT_URL_S3",
    "ALLOW_HTTP",
    "CA_BUNDLE",
    "USE_DUALSTACK_ENDPOINT",
    "VIRTUAL_HOSTED_STYLE_REQUEST",
];

/// A way to the store, to which others may add only their own keys.
pub struct Confinement {
    route: BTreeMap<String, String>,
}

/// Why somebody's settings are refused.
pub enum Overreach {
    /// They may not choose this variable.
    Setting(String),
    /// The machine's own keys would be used.
    NoKeys,
}

impl Confinement {
    /// Takes the way from `config`, and none of its keys.
    pub fn to(config: S3Config) -> Self {
        let mut route = config.into_variables();
        route.retain(|name, _| {
            setting(name).map_or(name != "HOME", |it| ROUTE_SETTINGS.contains(&it))
        });
        Self { route }
    }

    /// The environment for a process that has been `given` settings. One that would be ignored is refused.
    pub fn admit(
        &self,
        given: BTreeMap<String, String>,
    ) -> Result<BTreeMap<String, String>, Overreach> {
        let mut variables = self.route.clone();
        for (name, value) in given {
            let Some(setting) = setting(&name) else { continue };
            let is_word = value.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
            let is_free =
                FREE_SETTINGS.contains(&setting) || (REGION_SETTINGS.contains(&setting) && is_word);
            if !is_free && self.route.get(&name) != Some(&value) {
                return Err(Overreach::Setting(name));
            }
            variables.insert(name, value);
        }
        let config = S3Config::from_variables(variables.clone());
        let has_keys = config.has_keys() && config.for_fast_log().has_keys();
        if has_keys { Ok(variables) } else { Err(Overreach::NoKeys) }
    }
}

fn setting(variable: &str) -> Option<&str> {
    variable.strip_prefix("AWS_").or(variable.strip_prefix("TARN_LOG_"))
}
