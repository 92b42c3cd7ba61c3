//! The steps that operations share: reading an inode, and changing a directory's names.

use tarn_coordination::Transaction;
use tarn_format::{Attributes, Entry, Ino, Key, Kind, Part, Tally, Time, Usage};

use crate::error::require;
use crate::limits::NAME_BYTES_MAX;
use crate::{Errno, Result, usage};

/// Roughly what an inode's own keys take in the index.
const INODE_BYTES: u64 = 128;

/// An inode as `stat` shows it, this mount's staged writes included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stat {
    /// Its number.
    pub ino: Ino,
    /// Its attributes. Committed bytes are unchanged for as long as `version` is, and a commit
    /// by this mount changes it too, as does a lapse or a loss of writes.
    pub attributes: Attributes,
}

/// An inode that has been reclaimed is ESTALE, which makes the kernel look its name up again.
pub(crate) fn load(transaction: &mut Transaction<'_>, ino: Ino) -> Result<Attributes> {
    transaction.get(&Key::first_of(ino))?.ok_or(Errno(libc::ESTALE))
}

pub(crate) fn store(transaction: &mut Transaction<'_>, ino: Ino, attributes: &Attributes) {
    transaction.put(Key::first_of(ino), attributes);
}

/// The same for a change other than a commit. Other mounts that have the file open pass it on to their kernels, which
/// answer `statx` with `AT_STATX_DONT_SYNC` by themselves.
pub(crate) fn store_and_announce(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    attributes: &Attributes,
) {
    store(transaction, ino, attributes);
    if attributes.kind == Kind::File {
        transaction.announce_attributes(ino, Kind::File);
    }
}

/// Writes the root's attributes as they are, for a change that their lease stands for.
pub(crate) fn touch_root(transaction: &mut Transaction<'_>) -> Result<()> {
    let root = load(transaction, Ino::ROOT)?;
    store(transaction, Ino::ROOT, &root);
    Ok(())
}

/// A directory that can take new names. The lease that this takes is what rmdir must win.
pub(crate) fn load_directory(transaction: &mut Transaction<'_>, ino: Ino) -> Result<Attributes> {
    let attributes = load(transaction, ino)?;
    require(attributes.kind == Kind::Directory, libc::ENOTDIR)?;
    require(attributes.links > 0, libc::ENOENT)?;
    Ok(attributes)
}

pub(crate) fn entry_key(directory: Ino, name: &[u8]) -> Result<Key> {
    require(name.len() <= NAME_BYTES_MAX, libc::ENAMETOOLONG)?;
    require(!name.is_empty(), libc::ENOENT)?;
    Ok(Key::new(directory, Part::Entry(name)))
}

/// Changes what a name refers to, from `old` to `new`, and tallies that for its directory.
pub(crate) fn set_entry(
    transaction: &mut Transaction<'_>,
    key: &Key,
    old: Option<Entry>,
    new: Option<Entry>,
    now: Time,
) -> Result<()> {
    let version = load_directory(transaction, key.ino())?.version;
    match new {
        Some(entry) => transaction.put(key.clone(), &entry),
        None => transaction.delete(key.clone()),
    }
    let tally_key = Key::new(key.ino(), Part::Tally(transaction.seat()));
    let mut tally: Tally = transaction.get(&tally_key)?.unwrap_or_default();
    if tally.version != version {
        tally = Tally { subdirectories: tally.subdirectories, version, ..Tally::default() };
    }
    let is_directory =
        |entry: Option<Entry>| i64::from(entry.is_some_and(|entry| entry.kind == Kind::Directory));
    tally.subdirectories += is_directory(new) - is_directory(old);
    if is_directory(old) == 1 {
        transaction.end_tenure();
    }
    tally.note_change(transaction.seat(), now, &transaction.tallies(key.ino())?);
    transaction.put(tally_key, &tally);
    Ok(())
}

/// Takes away the link that `entry` was. With none left the inode stays, as an orphan, since some
/// mount may have it open; upkeep removes it later.
pub(crate) fn drop_link(transaction: &mut Transaction<'_>, entry: Entry, now: Time) -> Result<()> {
    let mut attributes = load(transaction, entry.ino)?;
    let usage = Usage::of(&attributes);
    if entry.kind == Kind::Directory {
        let names = transaction.scan(&Key::family(entry.ino, Part::Entry(b"")), 1)?;
        require(names.is_empty(), libc::ENOTEMPTY)?;
        attributes.links = 0;
    } else {
        attributes.links = attributes.links.saturating_sub(1);
    }
    if attributes.links == 0 {
        transaction.note_freed(INODE_BYTES + attributes.allocated);
    }
    attributes.changed = now;
    store_and_announce(transaction, entry.ino, &attributes);
    usage::tally(transaction, Usage::of(&attributes) - usage)
}

/// Adds every seat's tally to a directory's attributes.
pub(crate) fn apply_tallies(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    attributes: &mut Attributes,
) -> Result<()> {
    let tallies = transaction.tallies(ino)?;
    if attributes.links > 0 {
        let added: i64 = tallies.iter().map(|tally| tally.subdirectories).sum();
        attributes.links = (i64::from(attributes.links) + added).clamp(2, u32::MAX.into()) as u32;
    }
    if let Some(modified) = Tally::modified_time(&tallies, attributes.version) {
        attributes.modified = modified;
        attributes.changed = attributes.changed.max(attributes.modified);
    }
    Ok(())
}

/// Only a regular file has bytes.
pub(crate) fn require_file(attributes: &Attributes) -> Result<()> {
    require(attributes.kind != Kind::Directory, libc::EISDIR)?;
    require(attributes.kind == Kind::File, libc::EINVAL)
}
