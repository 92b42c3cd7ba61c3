//! A run's network, with real programs and a barrier that the test holds. These need root.

mod host;
mod programs;
mod signals;
mod tcp;
mod udp;
mod unix;
