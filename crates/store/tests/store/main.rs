//! `Store` against a backend that misbehaves to a script, on a paused clock.

mod create;
mod fast_log;
mod late_puts;
mod pacing;
mod probe;
mod script;
