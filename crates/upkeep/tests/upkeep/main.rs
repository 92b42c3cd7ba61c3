//! Upkeep under a writer and a steward that are just enough to drive it.

mod bounds;
mod damage;
mod locality;
mod model;
mod purge;
mod space;
mod world;
