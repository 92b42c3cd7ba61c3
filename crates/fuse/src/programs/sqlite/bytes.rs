//! The bytes that SQLite locks.

use std::ops::RangeInclusive;

// Of a database.

/// A connection locks this one on its way to having the database to itself.
pub(super) const PENDING_BYTE: u64 = 0x4000_0000;
/// A connection with a rollback journal locks this one from the start of a change to its end.
pub(super) const RESERVED_BYTE: u64 = 0x4000_0001;
/// It locks this one exclusively while it writes. So does the last connection in WAL mode, as it closes.
pub(super) const FIRST_SHARED_BYTE: u64 = 0x4000_0002;

// Of the index of its log.

pub(super) const WRITE_BYTE: u64 = 120;
pub(super) const CHECKPOINT_BYTE: u64 = 121;
/// A reader locks this one if it needs nothing from the log. Each of the next four guards a *mark*, which says how much it needs.
pub(super) const FIRST_READ_BYTE: u64 = 123;
pub(super) const TRANSACTION_BYTES: RangeInclusive<u64> = WRITE_BYTE..=127;
/// A connection locks this one for as long as it is open.
pub(super) const PRESENCE_BYTE: u64 = 128;
