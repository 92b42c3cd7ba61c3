//! Between a head as programs know it, and as an encrypted volume stores it.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::aead::Aead;
use crate::head::{self, ENCRYPTED_FORMAT, FORMAT_VERSION};
use crate::keys::{Fingerprint, Wrapped};
use crate::{Framing, Head, Identity, KeyError, Keys, SecretKey, StandIn, tagged};

/// The keys that a process has. With any, it neither reads nor writes a head that is not encrypted.
#[derive(Default)]
pub struct Keychain {
    /// The user's.
    given: Vec<SecretKey>,
    /// The data keys in the heads that have passed. They open those volumes' and their ancestors' heads.
    learnt: Mutex<BTreeMap<Fingerprint, SecretKey>>,
}

impl Keychain {
    /// With the user's keys.
    pub fn new(given: Vec<SecretKey>) -> Self {
        Self { given, learnt: Mutex::default() }
    }

    /// With no more than another process has [learnt](Self::learnt).
    pub fn knowing(keys: Vec<SecretKey>) -> Self {
        let learnt = keys.into_iter().map(|key| (key.fingerprint(), key)).collect();
        Self { given: Vec::new(), learnt: Mutex::new(learnt) }
    }

    /// The user's keys.
    pub fn given(&self) -> &[SecretKey] {
        &self.given
    }

    /// The data keys that it has come to know.
    pub fn learnt(&self) -> Vec<SecretKey> {
        self.learnt.lock().values().cloned().collect()
    }

    /// Adds a head's `keys` to those.
    pub fn learn(&self, keys: &Keys) {
        self.learnt.lock().extend(keys.all().map(|key| (key.fingerprint(), key.clone())));
    }

    fn is_empty(&self) -> bool {
        self.given.is_empty() && self.learnt.lock().is_empty()
    }

    /// What to store in place of an [encoded](Head::encode) head or stand-in. It is the same each time.
    pub fn encrypt_head(&self, encoded: Bytes) -> Result<Bytes, KeyError> {
        let Some(keys) = Head::decode_in_any_phase(&encoded).ok().and_then(|head| head.keys) else {
            let is_allowed = self.is_empty() || StandIn::decode(&encoded).is_some();
            return is_allowed.then_some(encoded).ok_or(KeyError::Unencrypted);
        };
        self.learn(&keys);
        let (aead, context) = (Aead::new(&keys.own.0), &keys.wrapped);
        let mut content = [&keys.own.fingerprint()[..], context].concat();
        aead.encrypt(aead.nonce_for(context, &encoded), context, &encoded, &mut content);
        Ok(head::join(ENCRYPTED_FORMAT, &content))
    }

    /// The inverse. For a head that does not go with these keys, it gives bytes whose [decoding](Head::decode) says why.
    pub fn decrypt_head(&self, stored: Bytes) -> Bytes {
        let opened = match head::split(&stored) {
            Some((ENCRYPTED_FORMAT, frame)) => {
                match Framing::PUBLIC.decode(Identity::Head, &stored.slice_ref(frame)) {
                    Ok(content) => self.open(&content),
                    Err(_) => Ok(stored),
                }
            }
            Some((..=FORMAT_VERSION, _)) if !self.is_empty() => Err(KeyError::Unencrypted),
            _ => Ok(stored),
        };
        opened.unwrap_or_else(|error| head::join(ENCRYPTED_FORMAT, &tagged::encode(&error)))
    }

    fn open(&self, content: &[u8]) -> Result<Bytes, KeyError> {
        let (fingerprint, rest) = content.split_first_chunk().ok_or(KeyError::Forged)?;
        let (wrapped, message): (&Wrapped, _) = rest.split_first_chunk().ok_or(KeyError::Forged)?;
        let known = self.learnt.lock().get::<Fingerprint>(fingerprint).cloned();
        let key = known.or_else(|| self.given.iter().find_map(|user| user.unwrap(wrapped)));
        let key = key.ok_or(if self.is_empty() { KeyError::Missing } else { KeyError::Wrong })?;
        let encoded = Aead::new(&key.0).decrypt(wrapped, message);
        let encoded = encoded.filter(|_| key.fingerprint() == *fingerprint);
        let encoded = Bytes::from(encoded.ok_or(KeyError::Forged)?);
        match Head::decode_in_any_phase(&encoded) {
            Ok(Head { keys: Some(keys), .. }) => self.learn(&keys),
            Ok(_) => return Err(KeyError::Unencrypted),
            // Its reader will find the same.
            Err(_) => {}
        }
        Ok(encoded)
    }
}
