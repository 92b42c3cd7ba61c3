//! What a program needs to drive Tarn.

mod error;

pub use error::{Error, Kind};
