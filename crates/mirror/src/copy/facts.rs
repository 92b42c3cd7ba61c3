//! The attributes that the kernel acts on.

use tarn_format::Attributes;

use super::former::Protection;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Facts {
    pub(super) protection: Protection,
    pub(super) size: u64,
}

impl From<&Attributes> for Facts {
    fn from(attributes: &Attributes) -> Self {
        Self { protection: attributes.into(), size: attributes.size }
    }
}
