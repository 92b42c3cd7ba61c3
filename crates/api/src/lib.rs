//! What a program needs to drive Tarn: the [kinds](Kind) of failure, and a [client](Agent) of `tarn agent`.

mod client;
mod error;
mod protocol;

pub use client::Agent;
pub use error::{Error, Kind};
pub use protocol::{
    Change, Event, MountRequest, Mounted, Options, Request, RootOptions, State, Unmounted,
};
