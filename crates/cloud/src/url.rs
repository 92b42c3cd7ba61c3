//! The name of a volume.

use std::fmt;
use std::str::FromStr;

/// A kind of store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// S3, or any store that speaks its protocol.
    S3,
    /// Azure Blob Storage, whose containers stand for buckets.
    Azure,
}

impl Service {
    /// How its URLs begin.
    pub fn scheme(self) -> &'static str {
        match self {
            Self::S3 => "s3://",
            Self::Azure => "az://",
        }
    }
}

/// Where a volume lives: `s3://BUCKET/VOLUME` or `az://CONTAINER/VOLUME`. All its objects are under `VOLUME/`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumeUrl {
    service: Service,
    bucket: String,
    volume: String,
}

/// Why a string does not name a volume.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}; a volume is named like s3://BUCKET/VOLUME or az://CONTAINER/VOLUME")]
pub struct UrlError(&'static str);

impl VolumeUrl {
    /// The kind of store.
    pub fn service(&self) -> Service {
        self.service
    }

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
        if url.starts_with("gs://") {
            return Err(UrlError("Google Cloud Storage is not supported"));
        }
        let split = |service: Service| Some((service, url.strip_prefix(service.scheme())?));
        let (service, path) = [Service::S3, Service::Azure]
            .into_iter()
            .find_map(split)
            .ok_or(UrlError("it does not start with s3:// or az://"))?;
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
        // Azure stores a backslash as a slash, may drop such a dot, and lists the others encoded. No listing would show the objects.
        // What follows an `@` may be a snapshot's name, which is stored with a suffix.
        let ends_in_dot = |part: &str| part.ends_with('.');
        let stored =
            volume.rsplit_once('@').filter(|it| !it.1.contains('/')).map_or(volume, |it| it.0);
        if service == Service::Azure
            && (volume.contains(['\\', '\u{fffe}', '\u{ffff}'])
                || stored.split('/').any(ends_in_dot))
        {
            return Err(UrlError(
                "Azure would change a name that has a backslash, U+FFFE or U+FFFF, or a part that ends in a dot",
            ));
        }
        Ok(Self { service, bucket: bucket.to_owned(), volume: volume.to_owned() })
    }
}

impl fmt::Display for VolumeUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}/{}", self.service.scheme(), self.bucket, self.volume)
    }
}

/// Where to look for volumes: `s3://BUCKET`, or `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug)]
pub struct PrefixUrl {
    /// The kind of store.
    pub service: Service,
    /// The bucket's name.
    pub bucket: String,
    /// It may be empty, and has no slash at either end.
    pub prefix: String,
}

impl FromStr for PrefixUrl {
    type Err = UrlError;

    /// It is valid if a volume could be named under it.
    fn from_str(url: &str) -> Result<Self, UrlError> {
        let VolumeUrl { service, bucket, volume } =
            format!("{}/volume", url.trim_end_matches('/')).parse()?;
        Ok(Self {
            service,
            bucket,
            prefix: volume.rsplit_once('/').unwrap_or_default().0.to_owned(),
        })
    }
}

impl fmt::Display for PrefixUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(
            format!("{}{}/{}", self.service.scheme(), self.bucket, self.prefix)
                .trim_end_matches('/'),
        )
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
        assert_eq!("az://c/v".parse::<VolumeUrl>().unwrap().to_string(), "az://c/v");
    }

    #[test]
    fn ambiguous_names_are_refused() {
        for path in ["b", "b/", "/v", "../v", "b//v", "b/a/../v", "b/./v", "b?x/v", "b/v\n"] {
            assert!(format!("s3://{path}").parse::<VolumeUrl>().is_err(), "{path}");
        }
        assert!("gs://b/v".parse::<VolumeUrl>().unwrap_err().0.contains("not supported"));
    }

    #[test]
    fn names_that_azure_would_change_are_refused_there() {
        let is_valid = |url: String| url.parse::<VolumeUrl>().is_ok();
        for name in [r"CORP\alice", "v.", "team./v", "a@b./v", "v.@first", "v\u{ffff}"] {
            assert!(
                is_valid(format!("s3://b/{name}")) && !is_valid(format!("az://c/{name}")),
                "{name}"
            );
        }
        assert!(
            ["v.1", "a@b.c/v", "v@first."].iter().all(|name| is_valid(format!("az://c/{name}")))
        );
    }
}
