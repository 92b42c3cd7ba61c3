//! The keys of client-side encryption.
//!
//! A volume's *data keys* encrypt its frames and its head. The user's key only wraps the last of those.

use std::fmt;

use minicbor::{Decode, Encode};

use crate::aead::{Aead, OVERHEAD_BYTES};

pub(crate) type Wrapped = [u8; 32 + OVERHEAD_BYTES];
/// Tells data keys apart, and says nothing else of them.
pub(crate) type Fingerprint = [u8; 16];

const WRAPPING: &[u8] = b"data key";

/// 256 secret bits: a user's key, or a data key.
#[derive(Clone, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct SecretKey(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 32]);

/// The part of a head that only an encrypted volume has.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Keys {
    /// The data keys of the volumes that it was forked or copied from, oldest first.
    #[n(0)] pub(crate) inherited: Vec<SecretKey>,
    /// The one for all that it writes. A snapshot has its volume's.
    #[n(1)] pub(crate) own: SecretKey,
    /// The same, under the user's key.
    #[cbor(n(2), with = "minicbor::bytes")] pub(crate) wrapped: Wrapped,
}

impl Keys {
    /// Those of a new volume, with a random key of its `own`, that can read what its `parent` has written.
    pub fn new(own: SecretKey, parent: Option<&Self>, user: &SecretKey) -> Self {
        let inherited = parent.into_iter().flat_map(Self::all).cloned().collect();
        Self { inherited, wrapped: user.wrap(&own), own }
    }

    /// The data keys, in the order by which frames name them.
    pub(crate) fn all(&self) -> impl Iterator<Item = &SecretKey> {
        self.inherited.iter().chain([&self.own])
    }
}

impl SecretKey {
    pub(crate) fn fingerprint(&self) -> Fingerprint {
        let hash = blake3::derive_key("tarn 2027 fingerprint", &self.0);
        *hash.first_chunk().expect("a hash is longer")
    }

    fn wrap(&self, key: &Self) -> Wrapped {
        let (aead, mut wrapped) = (Aead::new(&self.0), Vec::new());
        aead.encrypt(aead.nonce_for(WRAPPING, &key.0), WRAPPING, &key.0, &mut wrapped);
        wrapped.try_into().expect("it has that length")
    }

    pub(crate) fn unwrap(&self, wrapped: &Wrapped) -> Option<Self> {
        Aead::new(&self.0).decrypt(WRAPPING, wrapped)?.try_into().ok().map(Self)
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey")
    }
}

/// Why a head does not go with the keys that were given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum KeyError {
    /// None was given.
    #[error("it is encrypted, and no key was given")]
    #[n(0)] Missing,
    /// None of them unwraps its data key.
    #[error("it is encrypted under another key")]
    #[n(1)] Wrong,
    /// A store could otherwise have files written in the clear, by putting such a head in place.
    #[error("a key was given, but it is not encrypted")]
    #[n(2)] Unencrypted,
    /// Its checksum is right, so this is no accident.
    #[error("its head has been changed by somebody who does not have its key")]
    #[n(3)] Forged,
    /// A fork or a copy can decrypt its source, so a key of its own would keep nobody out. And no volume gets one by a guess.
    #[error("a new volume takes one key, which for a fork or a copy is its source's, and several were given")]
    #[n(4)] Several,
}
