//! The attributes that the kernel acts on.

use minicbor::{Decode, Encode};
use tarn_format::Attributes;

use super::former::Protection;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Facts {
    #[n(0)] pub(super) protection: Protection,
    #[n(1)] pub(super) size: u64,
}

impl From<&Attributes> for Facts {
    fn from(attributes: &Attributes) -> Self {
        Self { protection: attributes.into(), size: attributes.size }
    }
}
