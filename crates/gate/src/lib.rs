//! Runs a command so that nothing leaves it until a barrier has been passed.

mod gate;
mod net;
mod relay;

pub use gate::{Gate, Shut};
pub use net::{Network, NetworkOptions, User};
pub use relay::relay;
