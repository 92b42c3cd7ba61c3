//! Which source of keys the settings choose.
//!
//! The library's own chain passes over a source that fails, and ends at the role of the container or the machine, which
//! may allow far more. So only settings decide here, and the failure of the source that they name is final.

use std::path::Path;

use reqsign_aws_core::{
    AssumeRoleWithWebIdentityCredentialProvider, Credential, DefaultCredentialProvider,
    ECSCredentialProvider, IMDSv2CredentialProvider, ProcessCredentialProvider, Profile,
    ProfileCredentialProvider, SSOCredentialProvider, SharedConfig,
};
use reqsign_core::{Context, Error, ProvideCredential, Result};

/// After `AWS_`, the variable by which a daemon tells its heir whether their keys come from a profile.
pub(crate) const KEYS_FROM_PROFILE: &str = "KEYS_FROM_PROFILE";
pub(super) const NO_SOURCE: &str = "AWS_ACCESS_KEY_ID is unset, and no profile or role gave any";

const FILES: [(&str, &str); 2] =
    [("AWS_CONFIG_FILE", "~/.aws/config"), ("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials")];
const KEYS: &[&str] = &["aws_access_key_id", "aws_secret_access_key"];
const SSO: &[&str] =
    &["sso_session", "sso_start_url", "sso_region", "sso_account_id", "sso_role_name"];
/// All else that is read of a profile.
const ROUTE: &[&str] = &["region", "endpoint_url", "ca_bundle"];
const CONTAINER: &[&str] =
    &["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"];

/// In order of precedence.
#[derive(Clone, Copy)]
enum Source {
    Role,
    Keys,
    Sso,
    WebIdentity,
    Process,
    Container,
    Machine,
}

/// Asks the chosen source, at the first try and at each renewal.
pub(super) struct Sources {
    /// Once a profile has named a source, a file that is missing for a moment must not choose another.
    is_bound_to_profile: bool,
}

impl Sources {
    pub(super) fn new(context: &Context) -> Self {
        let told = context.env_var(&format!("AWS_{KEYS_FROM_PROFILE}"));
        Self { is_bound_to_profile: told.is_some_and(|it| it == "true") }
    }

    /// Each file must read the same throughout `context`.
    pub(super) async fn ask(&mut self, context: &Context) -> Result<Option<Credential>> {
        let profile = SharedConfig::new().load(context).await?;
        let source = Source::chosen_by(&profile, context);
        self.is_bound_to_profile |= source.is_in_profile();
        let is_unknown = context.env_var("AWS_PROFILE").is_some() && !sets_any(&profile, ROUTE);
        if !source.is_in_profile() && (self.is_bound_to_profile || is_unknown) {
            let why = format!("the profile {} is missing, or names no keys", profile.name());
            return Err(Error::config_invalid(why));
        }
        if !source.is_in_profile() {
            require_files_read(context).await?;
        }
        source.ask(context).await
    }
}

/// The library takes a file that it cannot read for an empty one. Only one that nobody has named may be missing.
async fn require_files_read(context: &Context) -> Result<()> {
    for (variable, usual) in FILES {
        let (named, usual) = (context.env_var(variable), context.expand_home_dir(usual));
        let named = named.and_then(|path| context.expand_home_dir(&path));
        if let Some(path) = named.or(usual.filter(|path| Path::new(path).exists())) {
            context.file_read(&path).await?;
        }
    }
    Ok(())
}

/// Whether the selected profile names the source of keys.
pub(crate) async fn are_keys_from_profile(context: &Context) -> bool {
    let profile = SharedConfig::new().load(context).await;
    Sources::new(context).is_bound_to_profile
        || profile.is_ok_and(|profile| Source::chosen_by(&profile, context).is_in_profile())
}

impl Source {
    fn chosen_by(profile: &Profile, context: &Context) -> Self {
        let is_set = |name: &&str| context.env_var(name).is_some();
        let candidates = [
            (Self::Role, sets_any(profile, &["role_arn"])),
            (Self::Keys, sets_any(profile, KEYS)),
            (Self::Sso, sets_any(profile, SSO)),
            (Self::WebIdentity, is_set(&"AWS_WEB_IDENTITY_TOKEN_FILE")),
            (Self::Process, sets_any(profile, &["credential_process"])),
            (Self::Container, CONTAINER.iter().any(is_set)),
        ];
        candidates.into_iter().find(|(_, is_named)| *is_named).map_or(Self::Machine, |it| it.0)
    }

    fn is_in_profile(self) -> bool {
        matches!(self, Self::Role | Self::Keys | Self::Sso | Self::Process)
    }

    async fn ask(self, context: &Context) -> Result<Option<Credential>> {
        match self {
            // Only the whole chain can assume a profile's role, and it stops if that fails.
            Self::Role => DefaultCredentialProvider::new().provide_credential(context).await,
            Self::Keys => ProfileCredentialProvider::default().provide_credential(context).await,
            Self::Sso => SSOCredentialProvider::default().provide_credential(context).await,
            Self::WebIdentity => {
                let provider = AssumeRoleWithWebIdentityCredentialProvider::default();
                provider.provide_credential(context).await
            }
            Self::Process => ProcessCredentialProvider::default().provide_credential(context).await,
            Self::Container => ECSCredentialProvider::default().provide_credential(context).await,
            Self::Machine => {
                let found = IMDSv2CredentialProvider::default().provide_credential(context).await;
                found.map_err(|error| Error::unexpected(format!("{NO_SOURCE}: {error}")))
            }
        }
    }
}

fn sets_any(profile: &Profile, names: &[&str]) -> bool {
    names.iter().any(|name| profile.get(name).is_some())
}
