//! The encoding of the head and of messages: CBOR, in which each field and each variant has a number.
//!
//! A number that has been released keeps its meaning for ever. A decoder passes over the fields that it does not
//! know, and takes a missing `Option` as `None`. `CONTRIBUTING.md` says how to add one.

use minicbor::{Decode, Decoder, Encode};

/// Most messages fit, and so are allocated once.
const USUAL_BYTES: usize = 256;

/// The tagged form of `value`.
pub fn encode(value: &impl Encode<()>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    minicbor::encode(value, &mut bytes).expect("a vector takes any bytes");
    bytes
}

/// The value that `bytes` begin with.
pub fn decode<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> Option<T> {
    minicbor::decode(bytes).ok()
}

/// Whether `bytes` begin with a variant that the flat enumeration `T` lacks. A known variant that holds
/// something unknown does not count.
pub fn is_unknown_variant<T: for<'a> Decode<'a, ()>>(bytes: &[u8]) -> bool {
    let mut decoder = Decoder::new(bytes);
    let Ok(number) = decoder.array().and_then(|_| decoder.u32()) else { return false };
    minicbor::decode::<T>(&encode(&[number])).is_err_and(|error| error.is_unknown_variant())
}

/// For `#[cbor(with = "tagged::shared")]`, on the fields with [`bytes::Bytes`] or an `Arc`, which minicbor does not know.
pub mod shared {
    use std::sync::Arc;

    use bytes::Bytes;
    use minicbor::bytes::ByteSlice;
    use minicbor::decode::Error;
    use minicbor::encode::Write;
    use minicbor::{Decoder, Encoder};

    use crate::{Batch, Change, Key};

    type Written<W> = Result<(), minicbor::encode::Error<<W as Write>::Error>>;

    /// How many items a list gets room for on the strength of the length that it claims.
    const TRUSTED_LENGTH_MAX: u64 = 1024;

    /// The type of such a field.
    #[expect(missing_docs, reason = "they are the functions below")]
    pub trait Field: Sized {
        fn write<W: Write>(&self, to: &mut Encoder<W>) -> Written<W>;
        fn read(from: &mut Decoder) -> Result<Self, Error>;
    }

    /// Writes such a field.
    pub fn encode<C, W: Write>(field: &impl Field, to: &mut Encoder<W>, _: &mut C) -> Written<W> {
        field.write(to)
    }

    /// Reads such a field.
    pub fn decode<C, T: Field>(from: &mut Decoder, _: &mut C) -> Result<T, Error> {
        T::read(from)
    }

    impl Field for Bytes {
        fn write<W: Write>(&self, to: &mut Encoder<W>) -> Written<W> {
            to.bytes(self)?.ok()
        }

        /// A slice of the message would keep all of it in memory, for as long as one small value is in a view.
        #[inline]
        fn read(from: &mut Decoder) -> Result<Self, Error> {
            from.bytes().map(Self::copy_from_slice)
        }
    }

    impl Field for Arc<Batch> {
        fn write<W: Write>(&self, to: &mut Encoder<W>) -> Written<W> {
            to.encode(&**self)?.ok()
        }

        #[inline]
        fn read(from: &mut Decoder) -> Result<Self, Error> {
            from.decode().map(Self::new)
        }
    }

    /// What a list of shared fields may hold.
    pub trait Item: Field {}

    impl Item for Bytes {}
    impl Item for Arc<Batch> {}

    impl<T: Item> Field for Vec<T> {
        fn write<W: Write>(&self, to: &mut Encoder<W>) -> Written<W> {
            to.array(self.len() as u64)?;
            self.iter().try_for_each(|item| item.write(to))
        }

        fn read(from: &mut Decoder) -> Result<Self, Error> {
            (0..from.array()?.ok_or_else(no_length)?).map(|_| T::read(from)).collect()
        }
    }

    /// A map, in which a deleted key has null.
    impl Field for Vec<Change> {
        fn write<W: Write>(&self, to: &mut Encoder<W>) -> Written<W> {
            to.map(self.len() as u64)?;
            self.iter().try_for_each(|(key, value)| match value {
                Some(value) => to.bytes(key.as_bytes())?.bytes(value)?.ok(),
                None => to.bytes(key.as_bytes())?.null()?.ok(),
            })
        }

        fn read(from: &mut Decoder) -> Result<Self, Error> {
            let length = from.map()?.ok_or_else(no_length)?;
            let mut changes = Self::with_capacity(length.min(TRUSTED_LENGTH_MAX) as usize);
            for _ in 0..length {
                let key = Key::from_bytes(from.bytes()?);
                let value: Option<&ByteSlice> = from.decode()?;
                changes.push((key, value.map(|it| Bytes::copy_from_slice(it))));
            }
            Ok(changes)
        }
    }

    fn no_length() -> Error {
        Error::message("it has no length")
    }
}
