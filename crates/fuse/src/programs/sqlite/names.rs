//! The names by which the files of SQLite are known.

/// How the name of a SQLite database's shared memory ends.
pub(crate) const SHARED_MEMORY_SUFFIX: &[u8] = b"-shm";
/// How the name of its rollback journal ends.
const JOURNAL_SUFFIX: &[u8] = b"-journal";
/// How the name of its write-ahead log ends.
const WAL_SUFFIX: &[u8] = b"-wal";

/// Whether `name` could be that of a SQLite database's rollback journal or write-ahead log.
pub(crate) fn may_be_journal(name: &[u8]) -> bool {
    database_name(name).is_some()
}

/// The same, or that of its shared memory.
pub(crate) fn is_named_after_database(name: &[u8]) -> bool {
    name.ends_with(SHARED_MEMORY_SUFFIX) || may_be_journal(name)
}

/// The name of that database, if it could.
pub(crate) fn database_name(journal: &[u8]) -> Option<&[u8]> {
    journal.strip_suffix(JOURNAL_SUFFIX).or_else(|| journal.strip_suffix(WAL_SUFFIX))
}

/// Whether `name` could be that of a write-ahead log.
pub(super) fn is_log(name: &[u8]) -> bool {
    name.ends_with(WAL_SUFFIX)
}
