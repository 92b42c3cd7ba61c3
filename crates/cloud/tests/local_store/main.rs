//! The S3 backend against the local store, over real sockets. Each tests the other.

mod contract;
mod credentials;
mod faults;
mod fixture;
mod gateway;
mod https;
mod signatures;
