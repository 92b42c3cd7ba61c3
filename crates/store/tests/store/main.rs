//! `Store` against a backend that misbehaves to a script, on a paused clock.

mod create;
mod doubts;
mod fast_log;
mod pacing;
mod probe;
mod script;
