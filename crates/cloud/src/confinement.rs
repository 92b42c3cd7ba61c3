//! The settings that somebody who is not trusted may give to a process that runs as root.

use std::collections::BTreeMap;

use crate::azure;
use crate::config::StoreConfig;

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

/// Without these, a process that has no AWS keys would look for root's, and then for the machine's.
pub const NO_AWS_KEYS: [(&str, &str); 2] =
    [("HOME", "/nonexistent"), ("AWS_EC2_METADATA_DISABLED", "true")];

/// Holds the keys of client-side encryption. The variables that begin so and go on name a file or a program.
pub const KEY_VARIABLE: &str = "TARN_KEY";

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
    pub fn to(config: StoreConfig) -> Self {
        let mut route = config.into_variables();
        route.retain(|name, _| match setting(name) {
            Some(setting) => ROUTE_SETTINGS.contains(&setting) || is_azures_route(setting),
            None => name != "HOME" && !StoreConfig::may_give_keys(name),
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
            let of_key = name.starts_with(KEY_VARIABLE).then_some(&*name);
            let Some(setting) = setting(&name).or(of_key) else { continue };
            let is_word = value.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
            let is_in_host =
                REGION_SETTINGS.contains(&setting) || azure::ACCOUNT.contains(&setting);
            let is_free = FREE_SETTINGS.contains(&setting)
                || name == KEY_VARIABLE
                || azure::SECRETS.concat().contains(&setting)
                || is_in_host && is_word;
            if !is_free && self.route.get(&name) != Some(&value) {
                return Err(Overreach::Setting(name));
            }
            variables.insert(name, value);
        }
        // A log with Azure settings of its own inherits none, and would go to the public address of its account.
        let of_log = |name: &str| format!("TARN_LOG_{name}");
        if variables.keys().any(|name| name.starts_with(&of_log(azure::PREFIX))) {
            for (name, value) in self.route.iter().filter(|(name, _)| is_azures_route(name)) {
                variables.entry(of_log(name)).or_insert_with(|| value.clone());
            }
        }
        let config = StoreConfig::from_variables(variables.clone());
        let configs = [config.for_fast_log(), config];
        let has_keys = configs.iter().all(StoreConfig::has_keys);
        if !has_keys && !configs.iter().all(|it| it.azure().has_secret()) {
            return Err(Overreach::NoKeys);
        }
        // A volume's head can name a log in either kind of store, and neither may be reached as the machine itself.
        if !has_keys {
            variables.extend(NO_AWS_KEYS.map(|(name, value)| (name.to_owned(), value.to_owned())));
        }
        if configs.iter().map(StoreConfig::azure).any(|it| it.has_endpoint() && !it.has_secret()) {
            variables
                .retain(|name, _| !setting(name).is_some_and(|it| it.starts_with(azure::PREFIX)));
        }
        Ok(variables)
    }
}

/// Whether `given` settings would reach Azure as the machine itself, though they do not undo [`NO_AWS_KEYS`] to ask for that.
/// The main store counts only if it `is_azure`.
pub fn borrows_machines_identity(given: &BTreeMap<String, String>, is_azure: bool) -> bool {
    let config = StoreConfig::from_variables(given.clone());
    let has_log = given.keys().any(|name| name.starts_with("TARN_LOG_AZURE_"));
    let is_asked = given.get(NO_AWS_KEYS[1].0).is_some_and(|it| it.eq_ignore_ascii_case("false"));
    !is_asked
        && (is_azure && config.azure().uses_machines_identity()
            || has_log && config.for_fast_log().azure().uses_machines_identity())
}

fn is_azures_route(setting: &str) -> bool {
    azure::ENDPOINT.contains(&setting) || setting == azure::ALLOW_HTTP
}

/// Azure's settings keep their prefix.
fn setting(variable: &str) -> Option<&str> {
    let of_azure = variable.starts_with(azure::PREFIX).then_some(variable);
    variable.strip_prefix("AWS_").or(variable.strip_prefix("TARN_LOG_")).or(of_azure)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn variables(given: &[(&str, &str)]) -> BTreeMap<String, String> {
        given.iter().map(|(name, value)| (name.to_string(), value.to_string())).collect()
    }

    #[test]
    fn a_log_in_azure_is_reached_by_the_operators_endpoint() {
        let endpoint = ("AZURE_STORAGE_ENDPOINT", "https://host");
        let admitted =
            Confinement::to(StoreConfig::from_variables([endpoint])).admit(variables(&[
                ("AZURE_STORAGE_SAS_TOKEN", "sig=1"),
                ("TARN_LOG_AZURE_STORAGE_ACCOUNT", "elsewhere"),
                ("TARN_LOG_AZURE_STORAGE_SAS_TOKEN", "sig=2"),
            ]));
        let log = StoreConfig::from_variables(admitted.ok().unwrap()).for_fast_log();
        assert_eq!(log.into_variables().get(endpoint.0).map(String::as_str), Some(endpoint.1));
    }

    #[test]
    fn the_machines_identity_in_azure_must_be_asked_for() {
        let account = ("AZURE_STORAGE_ACCOUNT", "acme");
        let borrows = |given: &[_], is_azure| {
            let sent = StoreConfig::from_variables(variables(given)).into_variables();
            borrows_machines_identity(&sent, is_azure)
        };
        assert!(borrows(&[account], true) && !borrows(&[account], false));
        assert!(borrows(&[account, ("AZURE_CLIENT_ID", "assigned")], true));
        assert!(borrows(&[("TARN_LOG_AZURE_STORAGE_ACCOUNT", "acme")], false));
        for own in [
            ("AWS_EC2_METADATA_DISABLED", "false"),
            ("AZURE_STORAGE_KEY", "c2VjcmV0"),
            ("IDENTITY_ENDPOINT", "http://127.0.0.1:1/token"),
        ] {
            assert!(!borrows(&[account, own], true), "{own:?}");
        }
    }

    #[test]
    fn nobody_reaches_azure_as_the_machine_or_with_its_secrets() {
        let own = [("AZURE_STORAGE_KEY", "roots"), ("AZURE_STORAGE_ENDPOINT", "https://host")];
        let confinement = Confinement::to(StoreConfig::from_variables(own));
        let admit = |given: &[(&str, &str)]| {
            let given = given.iter().map(|(name, value)| (name.to_string(), value.to_string()));
            confinement.admit(given.collect()).ok()
        };
        let (account, token) =
            (("AZURE_STORAGE_ACCOUNT", "acme"), ("AZURE_STORAGE_SAS_TOKEN", "sig=1"));
        let admitted = admit(&[account, token]).unwrap();
        assert!(
            !admitted.contains_key("AZURE_STORAGE_KEY")
                && admitted.contains_key("AWS_EC2_METADATA_DISABLED")
        );
        assert_eq!(admit(&[account]), None);
        let with_aws_keys = admit(&[account, ("AWS_ACCESS_KEY_ID", "key")]).unwrap();
        assert_eq!(Vec::from_iter(with_aws_keys.keys()), ["AWS_ACCESS_KEY_ID"]);
        for overreach in [
            ("AZURE_STORAGE_ACCOUNT", "host.example/"),
            ("AZURE_STORAGE_ENDPOINT", "https://other"),
            ("AZURE_STORAGE_CONNECTION_STRING", "BlobEndpoint=https://other"),
            ("AZURE_FEDERATED_TOKEN_FILE", "/etc/shadow"),
            ("TARN_LOG_AZURE_STORAGE_ACCOUNT", "machines"),
            ("TARN_KEY_FILE", "/etc/shadow"),
            ("TARN_KEY_COMMAND", "reboot"),
        ] {
            assert_eq!(admit(&[token, overreach]), None, "{overreach:?}");
        }
    }
}
