//! A table in shared memory, which a daemon writes and from which programs answer their own `stat` calls.
//!
//! It has a record for each inode and each name that has been published, and an absolute deadline. The daemon voids a record
//! before it could become untrue. A reader looks at the clock *after* the records, so no pause of either side can
//! make an answer stale. Readers take no lock and write nothing ([the design](../../../journal/stat-table.md)).

#![no_std]

mod records;
mod request;
mod table;
mod writer;

pub use records::{Inode, Name, Stat};
pub use request::{FOLDER, Request, Secret};
pub use table::{Identity, Table};
pub use writer::Writer;

/// The name of the preloaded library's file. AddressSanitizer ends a program unless the name of its first library has
/// `libasan.so` in it, lest that replace `malloc`. This one does not, and passes on every call that a sanitizer wants to see.
pub const LIBRARY: &str = "tarn-yields-to-libasan.so";
