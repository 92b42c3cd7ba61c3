//! A volume in an S3-compatible store: its name ([`VolumeUrl`]) and its requests ([`S3Backend`]).

mod answer;
mod backend;
mod clock;
mod config;
mod confinement;
mod credentials;
mod http_client;
mod rejection;
mod route;
mod transport;
mod upload;
mod url;

pub use backend::S3Backend;
pub use config::{ConfigError, S3Config};
pub use confinement::{Confinement, Overreach};
pub use url::{PrefixUrl, UrlError, VolumeUrl};
