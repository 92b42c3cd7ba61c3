//! Where a volume keeps its lanes, if not beside everything else.

use crc_fast::{CrcAlgorithm, checksum};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A place in a second, quicker bucket. The head names no endpoint and no keys for it: whoever can
/// write a head must not be able to choose where another machine sends its signed requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct FastLog {
    /// The bucket and the prefix, as `s3://BUCKET/PREFIX`.
    #[n(0)] pub url: String,
    /// Random, so that no two logs under one prefix have a key in common.
    #[n(1)] pub nonce: u64,
}

impl FastLog {
    /// The key of an empty object that is written once, before any head names the log. A lane that
    /// seems to end proves nothing unless this is still there. It is the log's oldest object and
    /// sorts first, so it is the first to go when a bucket expires or is emptied.
    pub const ANCHOR: &str = "anchor";

    /// The URL under which the log of the volume at `volume_url` lies.
    ///
    /// A copy of a volume has the same head, and so the same writers. It must find no log, instead
    /// of finding the original's.
    pub fn directory(&self, volume_url: &str) -> String {
        let owner = checksum(CrcAlgorithm::Crc64Nvme, volume_url.as_bytes());
        format!("{}/{:016x}-{owner:016x}", self.url, self.nonce)
    }
}
