//! The commands that work on whole volumes, run against each other. No deletion may cost a volume, a point, a snapshot
//! or a fork an object.

mod endpoint;
mod operator;
mod pairs;
mod random;
mod scripted;
