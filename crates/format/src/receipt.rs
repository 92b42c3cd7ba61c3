//! Bytes that wait on a local disk, outside any frame.
//!
//! They are encrypted whatever their volume is, under a key that ends with the process.

use std::io;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use aws_lc_rs::aead::{Aad, LessSafeKey, Nonce};
use serde::{Deserialize, Serialize};

use crate::aead::{TAG_BYTES, gcm, random};

static KEY: LazyLock<LessSafeKey> = LazyLock::new(|| gcm(&random()));
static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);

/// What this process needs to have such bytes back, and to know that they are the same.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Receipt {
    number: u64,
    tag: [u8; TAG_BYTES],
}

impl Receipt {
    /// Also gives what is to be written in place of `bytes`, which is as long.
    pub fn encrypt(mut bytes: Vec<u8>) -> (Self, Vec<u8>) {
        let number = NEXT_NUMBER.fetch_add(1, Ordering::Relaxed);
        let tag = KEY.seal_in_place_separate_tag(nonce(number), Aad::empty(), &mut bytes);
        let tag = tag.expect("it is far below 64 GiB").as_ref().try_into().expect("it is a tag");
        (Self { number, tag }, bytes)
    }

    /// The inverse. It fails if the disk has changed any byte.
    pub fn decrypt(&self, mut bytes: Vec<u8>) -> io::Result<Vec<u8>> {
        KEY.open_in_place_separate_tag(nonce(self.number), Aad::empty(), &self.tag, &mut bytes)
            .map_err(|_| {
                io::Error::new(io::ErrorKind::InvalidData, "the checksum does not match")
            })?;
        Ok(bytes)
    }
}

/// A checksum of `bytes` that nobody can keep right while changing them, so long as it stays in this process.
pub fn secret_checksum(bytes: &[u8]) -> u64 {
    static KEY: LazyLock<LessSafeKey> = LazyLock::new(|| gcm(&random()));
    // Tags that share a nonce give their key away only to whoever sees them.
    let tag = KEY.seal_in_place_separate_tag(nonce(0), Aad::from(bytes), &mut []);
    let tag = tag.expect("it is far below 64 GiB");
    u64::from_le_bytes(*tag.as_ref().first_chunk().expect("a tag is longer"))
}

fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}
