//! The keys among the settings, and exchanging them for others.

use std::collections::BTreeMap;
use std::sync::Arc;

use object_store::StaticCredentialProvider;
use object_store::aws::AwsCredential;

use super::{ConfigError, StoreConfig};
use crate::replacement::Provider;
use crate::{Service, azure};

/// After `AWS_` or `TARN_LOG_`.
const AWS_KEYS: &[&str] =
    &["ACCESS_KEY_ID", "SECRET_ACCESS_KEY", "SESSION_TOKEN", "TOKEN", "CREDENTIAL_EXPIRATION"];

impl Service {
    /// Whether this variable holds part of a key for it, of a volume or of a fast log.
    pub fn has_key_in(self, variable: &str) -> bool {
        let of_log = variable.strip_prefix("TARN_LOG_");
        match self {
            Self::S3 => {
                of_log.or(variable.strip_prefix("AWS_")).is_some_and(|it| AWS_KEYS.contains(&it))
            }
            Self::Azure => {
                let name = of_log.unwrap_or(variable);
                name == azure::CONNECTION_STRING || azure::SECRETS.concat().contains(&name)
            }
        }
    }
}

impl StoreConfig {
    /// The variables that hold keys for any of `services`.
    pub fn keys(&self, services: &[Service]) -> BTreeMap<String, String> {
        let mut keys = self.variables.clone();
        keys.retain(|name, _| services.iter().any(|it| it.has_key_in(name)));
        keys
    }

    /// Whether its keys for `service` are among the variables, and so are never renewed.
    pub fn is_given_keys(&self, service: Service) -> bool {
        match service {
            Service::S3 => self.has_keys(),
            Service::Azure => self.azure().has_secret(),
        }
    }

    /// The same way to the store, with the keys that `other` has for `services`. It shares nothing with these settings.
    #[must_use]
    pub fn with_keys_of(&self, other: &Self, services: &[Service]) -> Self {
        let mut variables = self.variables.clone();
        variables.retain(|name, _| !services.iter().any(|it| it.has_key_in(name)));
        variables.extend(other.keys(services));
        Self { variables, roots: self.roots.clone(), replacements: Arc::default() }
    }

    /// Has every client of `service` that is made from these settings, before or after, use the keys that `other` is given.
    pub fn switch_to(&self, other: &Self, service: Service) -> Result<(), ConfigError> {
        match service {
            Service::S3 => {
                other.aws_keys().into_iter().for_each(|it| self.replacements.aws.set(it))
            }
            Service::Azure => {
                let keys = other.azure().secret().map_err(ConfigError::Azure)?;
                keys.into_iter().for_each(|it| self.replacements.azure.set(it));
            }
        }
        Ok(())
    }

    /// The keys among the variables, if they are whole.
    pub(crate) fn aws_keys(&self) -> Option<Provider<AwsCredential>> {
        Some(Arc::new(StaticCredentialProvider::new(AwsCredential {
            key_id: self.first_of(&["AWS_ACCESS_KEY_ID"])?.to_owned(),
            secret_key: self.first_of(&["AWS_SECRET_ACCESS_KEY"])?.to_owned(),
            token: self.first_of(&["AWS_TOKEN", "AWS_SESSION_TOKEN"]).map(str::to_owned),
        })))
    }
}
