//! How the store is asked to encrypt what a volume writes. Nothing here is secret.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The server-side encryption of a volume. Where it names none, the bucket's default applies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Encryption {
    /// For all its objects.
    #[n(0)] pub objects: Option<Box<Cipher>>,
    /// For those in its fast log, if that is to be another.
    #[n(1)] pub log: Option<Box<Cipher>>,
}

/// One choice of server-side encryption, in the terms of S3.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Cipher {
    /// `AES256`, `aws:kms`, `aws:kms:dsse`, or `sse-c`, whose key every client must bring.
    #[n(0)] pub method: String,
    /// The name of the key in the key service.
    #[n(1)] pub kms_key: Option<String>,
    /// Whether to use a bucket key, if that is not left to the bucket.
    #[n(2)] pub uses_bucket_key: Option<bool>,
}

impl Encryption {
    /// This, with `fallback` for whatever it leaves open.
    #[must_use]
    pub fn or(self, fallback: Self) -> Self {
        match self.objects {
            Some(_) => self,
            None => Self { objects: fallback.objects, log: self.log.or(fallback.log) },
        }
    }
}

impl fmt::Display for Cipher {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.method)?;
        self.kms_key.iter().try_for_each(|key| write!(formatter, " with the key {key}"))
    }
}
