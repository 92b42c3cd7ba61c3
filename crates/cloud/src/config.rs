//! The user's settings, and from those of AWS to a client.

mod given_keys;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;

use futures::executor::block_on;
use http::HeaderValue;
use http::uri::Authority;
use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use reqsign_aws_core::SharedConfig;
use reqwest::Certificate;
use tarn_format::{Cipher, Encryption};

use crate::azure;
use crate::clock::Dates;
use crate::credentials::{self, Credentials, KEYS_FROM_PROFILE, are_keys_from_profile};
use crate::http_client::{Roots, is_yes};
use crate::rejection::root_cause;
use crate::replacement::Replacements;
use crate::route::{Route, Way};
use crate::transport::Connector;

/// How the variables of the main store, of a fast log and of a copy's target begin.
const AWS: &str = "AWS_";
const LOG: &str = "TARN_LOG_";
const TARGET: &str = "TARN_TARGET_";

// The variables that give each setting. The first that is set wins.
const REGION: &[&str] = &["AWS_REGION", "AWS_DEFAULT_REGION"];
const ENDPOINT: &[&str] = &["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
const CA_BUNDLE: &[&str] = &["AWS_CA_BUNDLE"];
/// Between them, these say whose keys are used.
const IDENTITY: &[&str] =
    &["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_PROFILE"];
const METHOD: &str = "AWS_SERVER_SIDE_ENCRYPTION";
const KMS_KEY: &str = "AWS_SSE_KMS_KEY_ID";
const BUCKET_KEY: &str = "AWS_SSE_BUCKET_KEY_ENABLED";
const CUSTOMER_KEY: &str = "AWS_SSE_CUSTOMER_KEY_BASE64";
/// Between them, these are a [`Cipher`].
const CIPHER: &[&str] = &[METHOD, KMS_KEY, BUCKET_KEY];
pub(crate) const BY_CUSTOMER: &str = "sse-c";
const METHODS: &[&str] = &["AES256", "aws:kms", "aws:kms:dsse", BY_CUSTOMER];
/// No chain of roles is longer, unless it is a circle.
const PROFILES_MAX: usize = 16;
/// How the variables that name files of keys or of certificates end.
const FILES: &[&str] =
    &["_CONFIG_FILE", "_CREDENTIALS_FILE", "_TOKEN_FILE", "_CA_BUNDLE", "SSL_CERT_FILE"];

/// Why the settings do not describe a store.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The endpoint has no scheme that we speak.
    #[error("the endpoint {0} must start with https:// or http://")]
    Scheme(String),
    /// Plain HTTP needs an explicit choice.
    #[error("the endpoint {0} is not encrypted; set AWS_ALLOW_HTTP=true to use it anyway")]
    Unencrypted(String),
    /// The URL in the named variable may hold a password, so it is neither used nor quoted.
    #[error(
        "the URL in {0} has an @ after a slash; leave out any password, or write the @ of a path as %40"
    )]
    Ambiguous(String),
    /// Requests for this bucket would go to whichever the endpoint names.
    #[error(
        "the endpoint {0} does not name the bucket {1}; give the store's own, and unset AWS_VIRTUAL_HOSTED_STYLE_REQUEST"
    )]
    OtherBucket(String, String),
    /// `AWS_CA_BUNDLE` does not name a file of certificates.
    #[error("cannot use the CA bundle {0}: {1}")]
    Bundle(String, String),
    /// The key in the first variable would be ignored, since the method is not the second.
    #[error("{0} has no effect unless AWS_SERVER_SIDE_ENCRYPTION is {1}")]
    UnusedKey(&'static str, &'static str),
    /// A head that named it would have every later write refused.
    #[error("{0} is no server-side encryption: use AES256, aws:kms, aws:kms:dsse or sse-c")]
    UnknownMethod(String),
    /// The client library rejected a setting.
    #[error("bad AWS settings: {0}")]
    Invalid(String),
    /// They do not lead to Azure.
    #[error("bad Azure settings: {0}")]
    Azure(String),
    /// A fork reads its ancestors with its own settings.
    #[error("a fork and its ancestors must be in one kind of store, and {0} is in another")]
    OtherService(String),
}

/// How to reach a store: the usual `AWS_*` and `AZURE_*` variables, and the files in `~/.aws`.
#[derive(Clone)]
pub struct StoreConfig {
    variables: BTreeMap<String, String>,
    /// The CA bundle, once it and the profile have been [read](Self::with_files_read).
    roots: Option<Roots>,
    pub(crate) replacements: Arc<Replacements>,
}

impl StoreConfig {
    /// The settings in this process's environment. They outlast a change of its working directory.
    pub fn from_env() -> Self {
        Self::from_variables(Self::environment().filter_map(|(name, value)| {
            Some((name.into_string().ok()?, value.into_string().ok()?))
        }))
    }

    /// The environment in which an heir has this process's settings, and its sources of keys.
    pub fn environment_for_heir() -> impl Iterator<Item = (OsString, OsString)> {
        let config = Self::from_env();
        let choices = [("TARN_LOG_", config.for_fast_log()), ("AWS_", config)];
        let choices = choices.into_iter().filter(|(_, config)| !config.has_keys());
        Self::environment().chain(choices.map(|(prefix, Self { variables, .. })| {
            let is_so = block_on(are_keys_from_profile(&credentials::context(variables, None)));
            (format!("{prefix}{KEYS_FROM_PROFILE}").into(), is_so.to_string().into())
        }))
    }

    /// This process's environment, in a form that gives the same settings in any working directory.
    fn environment() -> impl Iterator<Item = (OsString, OsString)> {
        std::env::vars_os().map(|(name, value)| {
            let is_file =
                name.to_str().is_some_and(|name| FILES.iter().any(|it| name.ends_with(it)));
            let path = value.to_str().filter(|_| is_file).and_then(absolute);
            (name, path.map_or(value, OsString::from))
        })
    }

    /// Whether `variable` is one of those that hold a store's keys, or say where to get and send them.
    pub fn may_give_keys(variable: &str) -> bool {
        [AWS, azure::PREFIX, LOG, TARGET].iter().any(|start| variable.starts_with(start))
            || azure::TOKEN_SERVICE.contains(&variable)
    }

    /// The variables that another process needs to reach the store as these settings do.
    pub fn into_variables(mut self) -> BTreeMap<String, String> {
        self.variables.retain(|name, _| {
            Self::may_give_keys(name) && !name.starts_with(TARGET)
                || name.starts_with("SSL_CERT_")
                || name.to_ascii_uppercase().ends_with("_PROXY")
                || ["HOME", "PATH"].contains(&name.as_str())
        });
        self.variables
    }

    /// The settings that an environment holding only `variables` would give.
    pub fn from_variables(
        variables: impl IntoIterator<Item = (impl Into<String>, impl Into<String>)>,
    ) -> Self {
        let variables = variables.into_iter().map(|(name, value)| (name.into(), value.into()));
        let variables = variables.filter(|(_, value)| !value.is_empty()).collect();
        Self { variables, roots: None, replacements: Arc::default() }.without_passwords()
    }

    /// The settings for a volume's fast log: these, with each `TARN_LOG_X` in place of `AWS_X`.
    #[must_use]
    pub fn for_fast_log(&self) -> Self {
        self.overridden_by(LOG)
    }

    /// The settings for the target of a copy: these, with each `TARN_TARGET_X` in place of `AWS_X`.
    #[must_use]
    pub fn for_target(&self) -> Self {
        let mut target = self.overridden_by(TARGET);
        target.variables.retain(|name, _| !name.starts_with("TARN_LOG_"));
        target
    }

    fn overridden_by(&self, prefix: &str) -> Self {
        let overrides = self.variables.iter().filter_map(|(name, value)| {
            let name = name.strip_prefix(prefix)?;
            let start = if name.starts_with(azure::PREFIX) { "" } else { "AWS_" };
            Some((format!("{start}{name}"), value.clone()))
        });
        let overrides: BTreeMap<_, _> = overrides.collect();
        let mut variables = self.variables.clone();
        // What is left of the main bucket's setting would otherwise outrank the other's, or spoil it.
        for setting in [REGION, ENDPOINT, IDENTITY] {
            if setting.iter().any(|name| overrides.contains_key(*name)) {
                variables.retain(|name, _| !setting.contains(&name.as_str()));
            }
        }
        // One account's secrets must not be sent to another.
        if overrides.keys().any(|name| name.starts_with(azure::PREFIX)) {
            variables.retain(|name, _| !name.starts_with(azure::PREFIX));
        }
        if overrides.get(METHOD).is_some_and(|method| Some(method) != variables.get(METHOD)) {
            let is_inherited = |name: &str| name == CUSTOMER_KEY || name == KMS_KEY;
            let is_kms = overrides[METHOD].starts_with("aws:kms");
            variables.retain(|name, _| !is_inherited(name) || (is_kms && name == KMS_KEY));
        }
        variables.extend(overrides);
        Self { variables, roots: None, replacements: Arc::default() }
    }

    /// Adds the region, the endpoint and the CA bundle of the selected profile, where variables do
    /// not give them, and reads that bundle. Making a client from the result reads neither again, so
    /// a daemon may do that even if they have since been hidden by its own mount.
    pub fn with_files_read(&self) -> Result<Self, ConfigError> {
        if self.roots.is_some() {
            return Ok(self.clone());
        }
        let context = credentials::context(self.variables.clone(), None);
        let profile = block_on(SharedConfig::new().load(&context))
            .map_err(|error| ConfigError::Invalid(error.to_string()))?;
        let mut completed = self.clone();
        for (names, setting) in
            [(REGION, "region"), (ENDPOINT, "endpoint_url"), (CA_BUNDLE, "ca_bundle")]
        {
            if let (None, Some(value)) = (self.first_of(names), profile.get(setting)) {
                completed.variables.insert(names[0].to_owned(), value.to_owned());
            }
        }
        // A store that is reached by plain HTTP, with keys at hand, needs no bundle.
        let is_needed = !(completed.has_keys()
            && completed.first_of(ENDPOINT).is_some_and(|it| it.starts_with("http://")));
        completed.roots = Some(if is_needed { completed.read_roots()? } else { None });
        let completed = completed.without_passwords();
        // `http://user:12/secret@host` is also a URL of the host `user`.
        let is_ambiguous = |(name, url): &(&String, &String)| {
            name.starts_with("AWS_") && is_url(name) && url.contains('@')
        };
        match completed.variables.iter().find(is_ambiguous) {
            Some((name, _)) => Err(ConfigError::Ambiguous(name.clone())),
            None => Ok(completed),
        }
    }

    /// A user's name and password in an endpoint are never sent, since a request is signed instead.
    /// But libraries and errors would quote them.
    fn without_passwords(mut self) -> Self {
        for (_, url) in self.variables.iter_mut().filter(|(name, _)| is_url(name)) {
            let start = ["http://", "https://"]
                .iter()
                .find(|it| url.starts_with(**it))
                .map_or(0, |it| it.len());
            // A password may hold a slash, so an @ is part of the path only after a proper host.
            let authority = url[start..].split('/').next().unwrap_or_default();
            let is_host = authority.parse::<Authority>().is_ok_and(|it| match it.port() {
                Some(port) => format!("{}:{port}", it.host()) == authority,
                None => it.host() == authority,
            });
            if let Some(at) = url.rfind('@').filter(|_| !is_host) {
                url.replace_range(start..=at, "");
            }
        }
        self
    }

    /// Where keys come from, unless they are among the variables.
    pub(crate) fn credentials(&self) -> Option<Credentials> {
        if self.has_keys() {
            return None;
        }
        let context = credentials::context(self.variables.clone(), self.roots());
        Some(Credentials::new(context))
    }

    pub(crate) fn azure(&self) -> azure::Settings {
        azure::Settings::among(&self.variables)
    }

    /// The files that are read again whenever keys are renewed.
    pub fn files_of_keys(&self) -> Vec<PathBuf> {
        let of_azure = self.first_of(&[azure::TOKEN_FILE]).map(PathBuf::from);
        self.files_of_aws_keys().into_iter().chain(of_azure).collect()
    }

    fn files_of_aws_keys(&self) -> Vec<PathBuf> {
        let home = self.first_of(&["HOME"]).map(PathBuf::from).or_else(std::env::home_dir);
        let file = |(variable, name): (&str, &str)| match self.first_of(&[variable]) {
            Some(path) => Some(path.into()),
            None => Some(home.as_ref()?.join(".aws").join(name)),
        };
        let files = [("AWS_CONFIG_FILE", "config"), ("AWS_SHARED_CREDENTIALS_FILE", "credentials")];
        let tokens = ["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"];
        let tokens = tokens.into_iter().filter_map(|name| Some(self.first_of(&[name])?.into()));
        match self.has_keys() {
            true => Vec::new(),
            false => files
                .into_iter()
                .filter_map(file)
                .chain(tokens)
                .chain(self.profiles_tokens())
                .collect(),
        }
    }

    /// The token files of the selected profile, and of those from which it takes its keys.
    fn profiles_tokens(&self) -> Vec<PathBuf> {
        let context = credentials::context(self.variables.clone(), None);
        let load = |config: SharedConfig| block_on(config.load(&context)).ok();
        let chain = std::iter::successors(load(SharedConfig::new()), |profile| {
            load(SharedConfig::new().with_profile(profile.get("source_profile")?))
        });
        let chain = chain.take(PROFILES_MAX);
        chain.filter_map(|it| Some(it.get("web_identity_token_file")?.into())).collect()
    }

    /// The server-side encryption that these settings choose for a volume and its fast log.
    pub fn encryption(&self) -> Result<Encryption, ConfigError> {
        let (objects, log) = (self.cipher()?, self.for_fast_log().cipher()?);
        Ok(Encryption { log: log.filter(|log| Some(log) != objects.as_ref()), objects })
    }

    /// The library would ignore a key that comes without its method, and write without it.
    pub(crate) fn cipher(&self) -> Result<Option<Box<Cipher>>, ConfigError> {
        let kms_key = self.first_of(&[KMS_KEY]).map(str::to_owned);
        let method = self.first_of(&[METHOD]).or(kms_key.as_ref().map(|_| "aws:kms"));
        if let Some(unknown) = method.filter(|it| !METHODS.contains(it)) {
            return Err(ConfigError::UnknownMethod(unknown.to_owned()));
        }
        if let Some(key) = kms_key.as_ref().filter(|it| HeaderValue::from_str(it).is_err()) {
            return Err(ConfigError::Invalid(format!("{key:?} cannot be the name of a key")));
        }
        if kms_key.is_some() && !method.is_some_and(|it| it.starts_with("aws:kms")) {
            return Err(ConfigError::UnusedKey(KMS_KEY, "aws:kms or aws:kms:dsse"));
        }
        if self.variables.contains_key(CUSTOMER_KEY) && method != Some(BY_CUSTOMER) {
            return Err(ConfigError::UnusedKey(CUSTOMER_KEY, BY_CUSTOMER));
        }
        let uses_bucket_key = self.first_of(&[BUCKET_KEY]).map(is_yes);
        Ok(method
            .map(|method| Box::new(Cipher { method: method.into(), kms_key, uses_bucket_key })))
    }

    /// Whether the keys are among the variables, so that no file, program or role is asked for any.
    pub fn has_keys(&self) -> bool {
        self.variables.contains_key("AWS_ACCESS_KEY_ID")
    }

    pub(crate) fn route(&self, bucket: &str) -> Route {
        let is_on = |name| self.first_of(&[name]).is_some_and(is_yes);
        let way = Way {
            endpoint: self.first_of(ENDPOINT),
            region: self.region(),
            is_dual_stack: is_on("AWS_USE_DUALSTACK_ENDPOINT"),
            is_virtual_hosted: is_on("AWS_VIRTUAL_HOSTED_STYLE_REQUEST"),
        };
        way.to(bucket)
    }

    fn region(&self) -> &str {
        self.first_of(REGION).unwrap_or("us-east-1")
    }

    fn first_of(&self, names: &[&str]) -> Option<&str> {
        names.iter().find_map(|name| self.variables.get(*name)).map(String::as_str)
    }

    /// All that makes a client, but for its cipher.
    pub(crate) fn builder(
        &self,
        bucket: &str,
        credentials: Option<Arc<Credentials>>,
        dates: Dates,
    ) -> Result<AmazonS3Builder, ConfigError> {
        let is_passed_on = |name: &str| name.starts_with("AWS_") && !CIPHER.contains(&name);
        let variables = self.variables.iter().filter(|(name, _)| is_passed_on(name));
        let mut builder =
            variables.fold(AmazonS3Builder::new(), |it, (name, value)| set(it, name, value));
        let sent = [REGION, ENDPOINT, IDENTITY].concat();
        let is_spoilt = |name| self.first_of(&[name]).is_some_and(|it| it != it.trim());
        if let Some(name) = sent.into_iter().find(|name| is_spoilt(*name)) {
            return Err(ConfigError::Invalid(format!(
                "{name} begins or ends with a space or a line end"
            )));
        }
        let route = self.route(bucket);
        if !route.leads_to(bucket) {
            return Err(ConfigError::OtherBucket(route.endpoint, bucket.to_owned()));
        }
        let Route { endpoint, is_virtual_hosted, is_express } = route;
        if is_express {
            builder = builder.with_s3_express(true);
        }
        // TLS already guards the bytes, and their digest is a fifth of what a large write costs.
        if endpoint.starts_with("https://") && self.first_of(&["AWS_UNSIGNED_PAYLOAD"]).is_none() {
            builder = builder.with_unsigned_payload(true);
        }
        if let Some(credentials) = credentials {
            builder = builder.with_credentials(credentials);
        } else if let Some(keys) = self.aws_keys() {
            builder = builder.with_credentials(self.replacements.aws.after(keys));
        }
        Ok(builder
            .with_config(AmazonS3ConfigKey::S3Endpoint, &endpoint)
            .with_virtual_hosted_style_request(is_virtual_hosted)
            .with_bucket_name(bucket)
            .with_region(self.region())
            .with_http_connector(self.connector(endpoint, dates)?)
            // A hidden retry would report our own write as somebody else's.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() }))
    }

    fn connector(&self, endpoint: String, dates: Dates) -> Result<Connector, ConfigError> {
        let is_plain = match endpoint.split_once("://") {
            Some(("http", _)) => true,
            Some(("https", _)) => false,
            _ => return Err(ConfigError::Scheme(endpoint)),
        };
        // `AWS_ALLOW_HTTP` gains stores that have no TLS; no gain in speed was measured. It is off
        // because files and the volume's secret would cross the network in the clear. Turn it on
        // for `tarn store` or a network that you trust. No journal entry covers it.
        if is_plain && !self.first_of(&["AWS_ALLOW_HTTP"]).is_some_and(is_yes) {
            return Err(ConfigError::Unencrypted(endpoint));
        }
        // Loading the system's roots takes up to 36 ms.
        Ok(Connector::new(if is_plain { Some(Vec::new()) } else { self.roots() }, dates))
    }

    fn roots(&self) -> Roots {
        self.roots.clone().flatten()
    }

    fn read_roots(&self) -> Result<Roots, ConfigError> {
        let Some(path) = self.first_of(CA_BUNDLE) else { return Ok(None) };
        let unusable = |why: String| ConfigError::Bundle(path.to_owned(), why);
        let bundle = std::fs::read(path).map_err(|error| unusable(error.kind().to_string()))?;
        let roots = Certificate::from_pem_bundle(&bundle).unwrap_or_default();
        if roots.is_empty() {
            return Err(unusable("it holds no certificate in PEM form".to_owned()));
        }
        Ok(Some(roots))
    }
}

/// A client whose writes ask for `cipher`.
pub(crate) fn client(
    builder: &AmazonS3Builder,
    cipher: Option<&Cipher>,
) -> Result<AmazonS3, ConfigError> {
    let mut builder = builder.clone();
    if let Some(Cipher { method, kms_key, uses_bucket_key }) = cipher {
        builder = set(builder, METHOD, method);
        builder = kms_key.iter().fold(builder, |it, key| set(it, KMS_KEY, key));
        builder = uses_bucket_key.iter().fold(builder, |it, is_on| it.with_bucket_key(*is_on));
    }
    builder.build().map_err(|error| ConfigError::Invalid(root_cause(&error)))
}

/// Passes the variable `name` on, if the library knows it.
fn set(builder: AmazonS3Builder, name: &str, value: &str) -> AmazonS3Builder {
    match name.to_ascii_lowercase().parse() {
        Ok(setting) => builder.with_config(setting, value),
        Err(_) => builder,
    }
}

/// Whether the variable `name` gives a URL to which requests are sent.
fn is_url(name: &str) -> bool {
    name.contains("_ENDPOINT") || name.ends_with("_FULL_URI")
}

/// A path that starts from the home directory is left for the library to expand.
fn absolute(path: &str) -> Option<String> {
    let path = Some(path).filter(|path| !path.starts_with(['/', '~']))?;
    std::path::absolute(path).ok()?.into_os_string().into_string().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endpoint_loses_its_password_and_nothing_else() {
        for (given, kept) in [
            ("https://user:secret@host:9000/path", "https://host:9000/path"),
            ("https://user:se/cr@et@host", "https://host"),
            ("https://token@[::1]:9000", "https://[::1]:9000"),
            ("user:secret@host", "host"),
            ("https://host:9000/a@b", "https://host:9000/a@b"),
        ] {
            let config = StoreConfig::from_variables([("TARN_LOG_ENDPOINT_URL", given)]);
            assert_eq!(config.for_fast_log().route("b").endpoint, kept);
        }
    }

    #[test]
    fn no_part_of_a_password_gets_as_far_as_a_client() {
        for name in ["AWS_ENDPOINT_URL", "AWS_CONTAINER_CREDENTIALS_FULL_URI"] {
            for scheme in ["", "http://", "https://", "HTTP://"] {
                for password in ["12/secret", "12#secret", "12?secret", "/secret", "secret://x"] {
                    let url = format!("{scheme}user:{password}@host");
                    let said = match StoreConfig::from_variables([(name, &url)]).with_files_read() {
                        Ok(config) => config.variables[name].clone(),
                        Err(error) => error.to_string(),
                    };
                    assert!(!said.contains("secret") && !said.contains("12"), "{url}: {said}");
                }
            }
        }
    }

    #[test]
    fn no_key_for_encryption_is_silently_ignored() {
        let chosen = |variables: &[(&str, &str)]| {
            let Encryption { objects, log } =
                StoreConfig::from_variables(variables.iter().copied()).encryption()?;
            Ok::<_, ConfigError>([objects, log].map(|it| it.map(|it| it.to_string())))
        };
        let kms = |key| Some(format!("aws:kms with the key {key}"));
        assert_eq!(chosen(&[]).unwrap(), [None, None]);
        assert_eq!(chosen(&[(KMS_KEY, "a")]).unwrap(), [kms("a"), None]);
        let both = [(KMS_KEY, "a"), ("TARN_LOG_SSE_KMS_KEY_ID", "b")];
        assert_eq!(chosen(&both).unwrap(), [kms("a"), kms("b")]);
        let plainer_log = [(KMS_KEY, "a"), ("TARN_LOG_SERVER_SIDE_ENCRYPTION", "AES256")];
        assert_eq!(chosen(&plainer_log).unwrap(), [kms("a"), Some("AES256".into())]);
        assert!(chosen(&[(KMS_KEY, "a"), (METHOD, "AES256")]).is_err());
        assert!(chosen(&[(CUSTOMER_KEY, "a")]).is_err());
        assert!(chosen(&[(KMS_KEY, "a"), ("TARN_LOG_SERVER_SIDE_ENCRYPTION", "kms")]).is_err());
    }

    #[test]
    fn the_token_of_a_profile_behind_a_role_is_a_file_of_keys() {
        let home = tempfile::tempdir().unwrap();
        let path = home.path().join("config");
        let profiles =
            "[default]\nsource_profile = web\n[profile web]\nweb_identity_token_file = /token\n";
        std::fs::write(&path, profiles).unwrap();
        let variables = [("HOME", home.path()), ("AWS_CONFIG_FILE", &path)];
        let config =
            StoreConfig::from_variables(variables.map(|(name, it)| (name, it.to_str().unwrap())));
        assert!(config.files_of_keys().contains(&"/token".into()));
    }

    #[test]
    fn a_fast_log_inherits_only_the_settings_that_it_does_not_give() {
        let main = [
            ("AWS_ACCESS_KEY_ID", "main"),
            ("AWS_SESSION_TOKEN", "main"),
            ("AWS_ENDPOINT_URL_S3", "https://main"),
            ("AWS_REGION", "here"),
        ];
        let log = [("TARN_LOG_PROFILE", "fast"), ("TARN_LOG_ENDPOINT_URL", "https://fast")];
        let config = StoreConfig::from_variables(main.into_iter().chain(log));
        assert_eq!(
            (config.route("b").endpoint.as_str(), config.has_keys()),
            ("https://main", true)
        );
        let log = config.for_fast_log();
        assert_eq!((log.route("b").endpoint.as_str(), log.region()), ("https://fast", "here"));
        assert_eq!(log.first_of(IDENTITY), Some("fast"));
    }
}
