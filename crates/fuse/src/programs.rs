//! Every rule that is about one particular program. Before adding one, look for a rule that holds for all.

pub(crate) mod git;
pub(crate) mod gvisor;
pub(crate) mod ld;
mod lmdb;
mod sqlite;

pub(crate) use self::lmdb::{Lmdb, has_lost_lmdb_lock, require_no_old_lmdb_data};
pub(crate) use self::sqlite::{Sqlite, is_named_after_database};
