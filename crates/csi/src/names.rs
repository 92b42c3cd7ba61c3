//! From the interface's names and ids to Tarn's.

use tarn_cloud::VolumeUrl;
use tonic::Status;

use crate::calls::required;

const PLAIN_BYTES_MAX: usize = 63;

/// What the volume or snapshot that the caller calls `name` is called in the store. Kubernetes' own names stay as they
/// are. Others could lead into another volume or pass for a time, so they become a digest, which no plain name is like.
pub(crate) fn stored(name: &str) -> Result<String, Status> {
    let is_plain = required("name", name)?.len() <= PLAIN_BYTES_MAX
        && name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
    Ok(match is_plain {
        true => name.to_owned(),
        false => format!("csi_{:.32}", blake3::hash(name.as_bytes()).to_hex().as_str()),
    })
}

/// The URL that `id` stands for. If it is none, there is no such volume or snapshot.
pub(crate) fn url(field: &str, id: &str) -> Result<String, Status> {
    match required(field, id)?.parse::<VolumeUrl>() {
        Ok(url) => Ok(url.to_string()),
        Err(error) => Err(Status::not_found(format!("there is no {id:?}: {error}"))),
    }
}
