//! The name of a volume.

use std::fmt;
use std::str::FromStr;

/// Where a volume lives: `s3://BUCKET/VOLUME`. All its objects are under `VOLUME/`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumeUrl {
    bucket: String,
    volume: String,
}

/// Why a string does not name a volume.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}; a volume is named like s3://BUCKET/VOLUME")]
pub struct UrlError(&'static str);

impl VolumeUrl {
    /// The bucket's name.
    pub fn bucket(&self) -> &str {
        &self.bucket
    }

    /// The volume's name within the bucket, with no slash at either end.
    pub fn volume(&self) -> &str {
        &self.volume
    }
}

impl FromStr for VolumeUrl {
    type Err = UrlError;

    fn from_str(url: &str) -> Result<Self, UrlError> {
        let path = url.strip_prefix("s3://").ok_or(UrlError("it does not start with s3://"))?;
        let (bucket, volume) = path
            .trim_end_matches('/')
            .split_once('/')
            .ok_or(UrlError("it needs both a bucket and a volume"))?;
        let is_bucket_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        if !bucket.starts_with(char::is_alphanumeric) || !bucket.bytes().all(is_bucket_byte) {
            return Err(UrlError("a bucket's name is made of letters, digits, dots and hyphens"));
        }
        // Servers and proxies normalise such paths, which could lead into another volume.
        if volume.split('/').any(|part| matches!(part, "" | "." | "..")) {
            return Err(UrlError("no part of a volume's name may be empty, \".\" or \"..\""));
        }
        if volume.contains(char::is_control) {
            return Err(UrlError("a volume's name may not hold control characters"));
        }
        Ok(Self { bucket: bucket.to_owned(), volume: volume.to_owned() })
    }
}

impl fmt::Display for VolumeUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "s3://{}/{}", self.bucket, self.volume)
    }
}

/// Where to look for volumes: `s3://BUCKET`, or `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug)]
pub struct PrefixUrl {
    /// The bucket's name.
    pub bucket: String,
    /// It may be empty, and has no slash at either end.
    pub prefix: String,
}

impl FromStr for PrefixUrl {
    type Err = UrlError;

    /// It is valid if a volume could be named under it.
    fn from_str(url: &str) -> Result<Self, UrlError> {
        let VolumeUrl { bucket, volume } =
            format!("{}/volume", url.trim_end_matches('/')).parse()?;
        Ok(Self { bucket, prefix: volume.rsplit_once('/').unwrap_or_default().0.to_owned() })
    }
}

impl fmt::Display for PrefixUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(format!("s3://{}/{}", self.bucket, self.prefix).trim_end_matches('/'))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_may_have_slashes() {
        let url: VolumeUrl = "s3://bucket/team/ws-1/".parse().unwrap();
        assert_eq!((url.bucket(), url.volume()), ("bucket", "team/ws-1"));
        assert_eq!(url.to_string(), "s3://bucket/team/ws-1");
    }

    #[test]
    fn ambiguous_names_are_refused() {
        for path in ["b", "b/", "/v", "../v", "b//v", "b/a/../v", "b/./v", "b?x/v", "b/v\n"] {
            assert!(format!("s3://{path}").parse::<VolumeUrl>().is_err(), "{path}");
        }
        assert!("gs://b/v".parse::<VolumeUrl>().is_err());
    }
}
