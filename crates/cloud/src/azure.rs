//! From the user's Azure settings to a client of Azure Blob Storage.

use std::collections::BTreeMap;
use std::sync::Arc;

use object_store::RetryConfig;
use object_store::azure::{AzureCredential, MicrosoftAzure, MicrosoftAzureBuilder};

use crate::clock::Dates;
use crate::credentials::{Credentials, Tokens};
use crate::http_client::{Roots, is_yes};
use crate::rejection::root_cause;
use crate::replacement::{Provider, Replacement};
use crate::transport::Connector;

/// How all the variables begin.
pub(crate) const PREFIX: &str = "AZURE_";
pub(crate) const ALLOW_HTTP: &str = "AZURE_ALLOW_HTTP";
pub(crate) const TOKEN_FILE: &str = "AZURE_FEDERATED_TOKEN_FILE";
pub(crate) const CONNECTION_STRING: &str = "AZURE_STORAGE_CONNECTION_STRING";
/// A service that gives tokens, and its secret. These alone lack the prefix.
pub(crate) const TOKEN_SERVICE: [&str; 2] = ["IDENTITY_ENDPOINT", "IDENTITY_HEADER"];

// The variables that give each setting. The first is the library's name for it, and the first that is set wins.
pub(crate) const ACCOUNT: &[&str] = &["AZURE_STORAGE_ACCOUNT_NAME", "AZURE_STORAGE_ACCOUNT"];
pub(crate) const ENDPOINT: &[&str] = &["AZURE_STORAGE_ENDPOINT"];
const KEY: &[&str] = &["AZURE_STORAGE_ACCOUNT_KEY", "AZURE_STORAGE_KEY"];
const SAS: &[&str] = &["AZURE_STORAGE_SAS_TOKEN"];
/// With one of these, no file, program or service is asked for a token.
pub(crate) const SECRETS: &[&[&str]] = &[KEY, SAS, &["AZURE_STORAGE_TOKEN"]];
/// These say how to get a token, which is otherwise that of the machine's managed identity.
const IDENTITY: &[&[&str]] = &[
    &["AZURE_TENANT_ID"],
    &["AZURE_CLIENT_ID"],
    &["AZURE_CLIENT_SECRET"],
    &[TOKEN_FILE],
    &["AZURE_AUTHORITY_HOST"],
    &["AZURE_IDENTITY_ENDPOINT", TOKEN_SERVICE[0]],
    &["AZURE_USE_AZURE_CLI"],
];

/// The settings, each under the library's name.
#[derive(Clone)]
pub(crate) struct Settings(BTreeMap<&'static str, String>);

impl Settings {
    /// A variable outranks what the connection string says, and a secret outranks an identity, which may have more rights.
    pub(crate) fn among(variables: &BTreeMap<String, String>) -> Self {
        let connection = variables.get(CONNECTION_STRING).map_or("", String::as_str);
        let part = |name: &str| {
            connection.split(';').find_map(|it| it.trim().strip_prefix(name)?.strip_prefix('='))
        };
        let parts = [
            (ACCOUNT, "AccountName"),
            (ENDPOINT, "BlobEndpoint"),
            (KEY, "AccountKey"),
            (SAS, "SharedAccessSignature"),
        ];
        let mut settings = BTreeMap::from_iter(
            parts.iter().filter_map(|(names, name)| Some((names[0], part(name)?.to_owned()))),
        );
        let is_secret = |name: &&str| SECRETS.concat().contains(name);
        if variables.keys().any(|name| is_secret(&name.as_str())) {
            settings.retain(|name, _| !is_secret(name));
        }
        for names in [&[ACCOUNT, ENDPOINT, &[ALLOW_HTTP]], SECRETS, IDENTITY].concat() {
            settings.extend(
                names
                    .iter()
                    .find_map(|name| variables.get(*name))
                    .map(|it| (names[0], it.trim().to_owned())),
            );
        }
        if settings.keys().any(is_secret) {
            settings.retain(|name, _| IDENTITY.iter().all(|names| names[0] != *name));
        }
        if let Some(account) = settings.get(ACCOUNT[0]) {
            let usual = format!(
                "https://{account}.blob.{}",
                part("EndpointSuffix").unwrap_or("core.windows.net")
            );
            settings.entry(ENDPOINT[0]).or_insert(usual);
        }
        settings.entry(ENDPOINT[0]).and_modify(|url| url.truncate(url.trim_end_matches('/').len()));
        Self(settings)
    }

    pub(crate) fn has_secret(&self) -> bool {
        SECRETS.iter().any(|names| self.0.contains_key(names[0]))
    }

    /// Whether a request would be signed with the machine's managed identity, for want of any other.
    pub(crate) fn uses_machines_identity(&self) -> bool {
        let has = |name| self.0.contains_key(name);
        let has_client = has("AZURE_TENANT_ID") && has("AZURE_CLIENT_ID");
        let has_source = has_client && (has("AZURE_CLIENT_SECRET") || has(TOKEN_FILE))
            || has("AZURE_IDENTITY_ENDPOINT")
            || self.0.get("AZURE_USE_AZURE_CLI").is_some_and(|it| is_yes(it));
        self.has_endpoint() && !self.has_secret() && !has_source
    }

    /// Whether they could lead to a request.
    pub(crate) fn has_endpoint(&self) -> bool {
        self.0.contains_key(ENDPOINT[0])
    }

    /// Gives the endpoint too, or says what is wrong with the settings.
    pub(crate) fn client(
        &self,
        container: &str,
        dates: Dates,
        replacement: &Replacement<AzureCredential>,
        credentials: Option<Arc<Credentials>>,
    ) -> Result<(MicrosoftAzure, String), String> {
        let endpoint = self
            .0
            .get(ENDPOINT[0])
            .ok_or("set AZURE_STORAGE_ACCOUNT, or AZURE_STORAGE_CONNECTION_STRING")?;
        // It is quoted in errors and in logs.
        if endpoint.contains(['@', '?']) {
            return Err(
                "the endpoint may hold no password and no token; use AZURE_STORAGE_SAS_TOKEN"
                    .into(),
            );
        }
        let is_plain = match endpoint.split_once("://") {
            Some(("https", _)) => false,
            Some(("http", _)) if self.0.get(ALLOW_HTTP).is_some_and(|it| is_yes(it)) => true,
            Some(("http", _)) => {
                return Err(format!(
                    "the endpoint {endpoint} is not encrypted; set {ALLOW_HTTP}=true to use it anyway"
                ));
            }
            _ => {
                return Err(format!("the endpoint {endpoint} must start with https:// or http://"));
            }
        };
        let mut builder = self.builder();
        if let Some(secret) = self.secret()? {
            builder = builder.with_credentials(replacement.after(secret));
        }
        if let Some(credentials) = credentials {
            builder = builder.with_credentials(Arc::new(Tokens(credentials)));
        }
        // Loading the system's roots takes up to 36 ms.
        let roots = is_plain.then(Vec::new);
        let client = builder
            .with_container_name(container)
            .with_http_connector(Connector::for_azure(roots, dates))
            // A hidden retry would report our own write as somebody else's.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .build();
        Ok((client.map_err(|error| root_cause(&error))?, endpoint.clone()))
    }

    /// The key or the token that is among them, as the library reads it.
    pub(crate) fn secret(&self) -> Result<Option<Provider<AzureCredential>>, String> {
        // It makes no request, and so needs no roots.
        self.has_secret().then(|| self.provider(Some(Vec::new()))).transpose()
    }

    /// Where tokens come from, unless a secret is among the settings.
    pub(crate) fn credentials(&self) -> Option<Credentials> {
        let settings = Some(self.clone()).filter(|it| !it.has_secret())?;
        Some(Credentials::of_azure(Arc::new(move || settings.provider(None))))
    }

    fn provider(&self, roots: Roots) -> Result<Provider<AzureCredential>, String> {
        let connector = Connector::for_azure(roots, Dates::default());
        let client =
            self.builder().with_container_name("any").with_http_connector(connector).build();
        Ok(client.map_err(|error| root_cause(&error))?.credentials().clone())
    }

    fn builder(&self) -> MicrosoftAzureBuilder {
        // Only a key signs with the account's name, and a connection string with a token need not have it.
        let mut builder = MicrosoftAzureBuilder::new();
        if !self.0.contains_key(KEY[0]) {
            builder = builder.with_account("");
        }
        self.0.iter().fold(builder, |builder, (name, value)| {
            builder
                .with_config(name.to_ascii_lowercase().parse().expect("it is the library's"), value)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn endpoint(variables: &[(&str, &str)]) -> Result<String, String> {
        let variables = variables.iter().map(|(name, value)| (name.to_string(), value.to_string()));
        Ok(Settings::among(&variables.collect())
            .client("c", Dates::default(), &Replacement::default(), None)?
            .1)
    }

    #[test]
    fn the_endpoint_follows_from_the_account_or_the_connection_string_and_shows_no_secret() {
        let key = ("AZURE_STORAGE_KEY", "c2VjcmV0");
        assert_eq!(
            endpoint(&[("AZURE_STORAGE_ACCOUNT", "acme"), key]).unwrap(),
            "https://acme.blob.core.windows.net"
        );
        let china = "DefaultEndpointsProtocol=https;AccountName=acme;AccountKey=c2VjcmV0cw==;EndpointSuffix=core.chinacloudapi.cn";
        assert_eq!(
            endpoint(&[(CONNECTION_STRING, china)]).unwrap(),
            "https://acme.blob.core.chinacloudapi.cn"
        );
        let shared = "BlobEndpoint=https://host/;SharedAccessSignature=sv=1&sig=secret";
        assert_eq!(endpoint(&[(CONNECTION_STRING, shared)]).unwrap(), "https://host");
        for url in ["http://host", "host", "https://host?sig=secret", "https://user:secret@host"] {
            let why = endpoint(&[(ACCOUNT[0], "acme"), (ENDPOINT[0], url), key]).unwrap_err();
            assert!(why.starts_with("the endpoint") && !why.contains("secret"), "{why}");
        }
        assert!(endpoint(&[key]).unwrap_err().contains("AZURE_STORAGE_ACCOUNT"));
    }

    #[tokio::test]
    async fn a_signature_gives_way_to_no_identity_and_no_connection_strings_key() {
        let variables = [
            (SAS[0], "sig=reader"),
            (
                CONNECTION_STRING,
                "AccountName=acme;AccountKey=c2VjcmV0;BlobEndpoint=https://127.0.0.1:1",
            ),
            ("AZURE_TENANT_ID", "tenant"),
            ("AZURE_CLIENT_ID", "writer"),
            ("AZURE_CLIENT_SECRET", "secret"),
            ("AZURE_AUTHORITY_HOST", "https://127.0.0.1:1"),
        ];
        let settings =
            Settings::among(&variables.map(|(name, value)| (name.into(), value.into())).into());
        let found = settings.secret().unwrap().unwrap().get_credential().await.unwrap();
        assert_eq!(*found, AzureCredential::SASToken(vec![("sig".into(), "reader".into())]));
    }
}
