//! The stored forms: pinned by golden files, and safe to decode whatever they hold.

mod encrypted;
mod golden;
mod hostile;
mod samples;
mod tallies;
