//! The reader against a slow store in memory, on a paused clock, so times are counts of waits.

mod checking;
mod disk;
mod fixture;
mod forks;
mod fuzzing;
mod hint;
mod peers;
mod read_ahead;
mod small_files;
mod streams;
