//! The stored format: names, keys, values, batches, segments and the head.
//!
//! Nothing here does I/O. `docs/format.md` describes the same things in prose.

mod aead;
mod batch;
mod encryption;
mod fast_log;
pub mod frame;
mod head;
mod history;
mod ids;
mod inode_ranges;
mod key;
mod keychain;
mod keys;
mod kinship;
mod level;
mod manifest;
mod mark;
mod merging;
mod numbering;
mod object;
mod origin;
mod pack;
mod pin;
mod quota;
mod receipt;
pub mod segment;
mod stamp;
mod stand_in;
pub mod tagged;
mod term;
mod unsaved;
mod value;

pub use aead::Keystream;
pub use batch::{Batch, Change, DurableBatch, InlineChunk, LooseBatch, size_of_changes};
pub use encryption::{Cipher, Encryption};
pub use fast_log::FastLog;
pub use frame::{Damaged, Framing, Identity};
pub use head::{
    Expulsion, FORMAT_VERSION, Garbage, Head, HeadError, LaneEnd, Member, NoPolling, Steward,
    Testimony,
};
pub use history::{History, Horizon, Millis, Point, Purge, Retained, Timeline};
pub use ids::{BatchId, ChunkId, Epoch, ForkId, Ino, Level, Seat, VolumeId, WriterId};
pub use inode_ranges::InodeRanges;
pub use key::{Key, KeyRange, Part};
pub use keychain::Keychain;
pub use keys::{KeyError, Keys, SecretKey};
pub use kinship::{Ancestor, Kinship, Phase};
pub use level::Levels;
pub use manifest::{Manifest, Run, Totals};
pub use mark::RebuildableMark;
pub use merging::{Digest, InodeSummary, MergeKey, MergeRecord, MergedPath, Position, Standing};
pub use object::{ObjectId, Place};
pub use origin::Origin;
pub use pack::{CHUNK_BYTES_MAX, PackBuilder};
pub use pin::{Base, Fence, Pin, PinKey, Pinned};
pub use quota::{Accounts, Quota, QuotaKey, RequestCap, Reservation, Usage};
pub use receipt::{Receipt, secret_checksum};
pub use stamp::Stamp;
pub use stand_in::{Stage, StandIn};
pub use term::{Term, TermBlock};
pub use unsaved::{Reason, UnsavedMark};
pub use value::{Attributes, Entry, Extent, FileLock, Kind, LockFamily, Tally, Time, Value};
