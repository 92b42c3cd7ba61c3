//! A volume in an S3-compatible store, or in Azure Blob Storage: its name ([`VolumeUrl`]) and its requests ([`CloudBackend`]).

mod answer;
mod azure;
mod azure_answer;
mod backend;
mod clock;
mod config;
mod confinement;
mod credentials;
mod http_client;
mod rejection;
mod replacement;
mod route;
mod transport;
mod upload;
mod url;

pub use backend::CloudBackend;
pub use config::{ConfigError, StoreConfig};
pub use confinement::{
    Confinement, KEY_VARIABLE, NO_AWS_KEYS, Overreach, borrows_machines_identity,
};
pub use url::{PrefixUrl, Service, UrlError, VolumeUrl};
