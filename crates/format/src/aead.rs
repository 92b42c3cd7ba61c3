//! [XAES-256-GCM](https://c2sp.org/XAES-256-GCM): AES-256-GCM with nonces of 192 bits, which never repeat by chance.
//!
//! See `journal/client-side-encryption.md` for why it is this one.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::cmac;
use bytes::Bytes;

pub(crate) const NONCE_BYTES: usize = 24;
pub(crate) const TAG_BYTES: usize = 16;
/// What encrypting adds.
pub(crate) const OVERHEAD_BYTES: usize = NONCE_BYTES + TAG_BYTES;

pub(crate) type LongNonce = [u8; NONCE_BYTES];

/// One key, ready for use.
pub(crate) struct Aead {
    key: cmac::Key,
    nonce_key: [u8; 32],
}

/// Encrypts or decrypts any part of one message, and authenticates nothing.
pub struct Keystream {
    key: [u8; 32],
    nonce: [u8; 12],
}

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the kernel supplies random bytes");
    bytes
}

pub(crate) fn gcm(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("it has the right length"))
}

impl Aead {
    pub(crate) fn new(key: &[u8; 32]) -> Self {
        let nonce_key = blake3::derive_key("tarn 2027 nonces", key);
        Self { nonce_key, ..Self::exactly(&blake3::derive_key("tarn 2027 cipher", key)) }
    }

    fn exactly(key: &[u8; 32]) -> Self {
        let key = cmac::Key::new(cmac::AES_256, key).expect("it has the right length");
        Self { key, nonce_key: [0; _] }
    }

    /// A nonce that is as good as random to whoever lacks the key, but is the same for the same message.
    pub(crate) fn nonce_for(&self, context: &[u8], content: &[u8]) -> LongNonce {
        let mut hasher = blake3::Hasher::new_keyed(&self.nonce_key);
        hasher.update(&(context.len() as u64).to_le_bytes()).update(context).update(content);
        *hasher.finalize().as_bytes().first_chunk().expect("a hash is longer")
    }

    /// Appends the nonce, the ciphertext and the tag to `out`.
    pub(crate) fn encrypt(
        &self,
        nonce: LongNonce,
        context: &[u8],
        content: &[u8],
        out: &mut Vec<u8>,
    ) {
        out.extend_from_slice(&nonce);
        let ((key, nonce), start) = (self.keystream(&nonce).gcm(), out.len());
        out.resize(start + content.len() + TAG_BYTES, 0);
        let (ciphertext, tag) = out[start..].split_at_mut(content.len());
        key.seal_out_of_place_scatter(nonce, Aad::from(context), content, ciphertext, &[], tag)
            .expect("it is far below 64 GiB");
    }

    /// The inverse, unless the key, the context or any byte differs.
    pub(crate) fn decrypt(&self, context: &[u8], message: &[u8]) -> Option<Vec<u8>> {
        let (nonce, rest) = message.split_first_chunk()?;
        let (ciphertext, tag) = rest.split_last_chunk::<TAG_BYTES>()?;
        let ((key, nonce), mut content) = (self.keystream(nonce).gcm(), vec![0; ciphertext.len()]);
        key.open_separate_gather(nonce, Aad::from(context), ciphertext, tag, &mut content).ok()?;
        Some(content)
    }

    /// Half of the nonce derives a key, by the counter mode of NIST SP 800-108, and the other half is GCM's.
    pub(crate) fn keystream(&self, nonce: &LongNonce) -> Keystream {
        let (first, second) = nonce.split_at(NONCE_BYTES / 2);
        let mut derived = [0; 32];
        for (counter, half) in (1..).zip(derived.chunks_mut(16)) {
            let block = [&[0, counter, b'X', 0], first].concat();
            half.copy_from_slice(cmac::sign(&self.key, &block).expect("it has a key").as_ref());
        }
        Keystream { key: derived, nonce: second.try_into().expect("it has 96 bits") }
    }
}

impl Keystream {
    fn gcm(&self) -> (LessSafeKey, Nonce) {
        (gcm(&self.key), Nonce::assume_unique_for_key(self.nonce))
    }

    /// Turns the `bytes` from `offset` of the content into those of the ciphertext, or back.
    pub fn apply(&self, offset: u32, bytes: &[u8]) -> Bytes {
        // GCM's counter starts at 2.
        let (block, skipped) = (2 + offset / 16, offset as usize % 16);
        let counter: [u8; 16] =
            [&self.nonce[..], &block.to_be_bytes()].concat().try_into().expect("it is a block");
        let mut buffer = [&[0; 16][..skipped], bytes].concat();
        UnboundCipherKey::new(&AES_256, &self.key)
            .and_then(EncryptingKey::ctr)
            .and_then(|key| {
                key.less_safe_encrypt(&mut buffer, EncryptionContext::Iv128((&counter).into()))
            })
            .expect("the key and the counter have the right lengths");
        Bytes::from(buffer).slice(skipped..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_the_specifications_examples() {
        for (key, context, expected) in [
            (1, "", "ce546ef63c9cc60765923609b33a9a1974e96e52daf2fcf7075e2271"),
            (
                3,
                "c2sp.org/XAES-256-GCM",
                "986ec1832593df5443a179437fd083bf3fdb41abd740a21f71eb769d",
            ),
        ] {
            let (aead, context, mut out) = (Aead::exactly(&[key; _]), context.as_bytes(), vec![]);
            aead.encrypt(*b"ABCDEFGHIJKLMNOPQRSTUVWX", context, b"XAES-256-GCM", &mut out);
            let digits = out[NONCE_BYTES..].iter().map(|byte| format!("{byte:02x}"));
            assert_eq!(String::from_iter(digits), expected);
            assert_eq!(aead.decrypt(context, &out).unwrap(), b"XAES-256-GCM");
        }
    }
}
