//! Stand-ins for everything that a mount is given from outside.

pub(crate) mod network;
pub(crate) mod process;
pub(crate) mod store;
