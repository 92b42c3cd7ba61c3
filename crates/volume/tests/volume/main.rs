//! Whole-volume jobs on a store in memory.

mod copying;
mod create;
mod destroy;
mod fixture;
mod forks;
mod fsck;
mod lanes;
mod moved_logs;
