//! The steps of a redo that concern a file's locks.
//!
//! A lock that was stored is still in the list, unless another mount has taken one that conflicts. One
//! that was lost is put into the list as it now is, unless that shows such a lock, or
//! [its trace](crate::mount::lock_traces).

use std::collections::BTreeSet;

use bytes::Bytes;
use tarn_format::{FileLock, Ino, Key, LockFamily, Part, Value, WriterId};

use super::Change;
use crate::mount::transaction::{Incomplete, Transaction};

/// Returns whether this writer still has its locks on `file`.
pub(super) fn confirm(transaction: &mut Transaction<'_>, file: Ino) -> Result<bool, Incomplete> {
    let now = transaction.get_bytes(&Key::new(file, Part::Locks))?;
    // Another absent writer may have taken one of them, and not stored that. The traces tell it.
    let own = Vec::from_iter(locks_of(transaction.writer(), &now));
    store(transaction, file, &now, |_| true, &[], &own);
    Ok(!own.is_empty())
}

/// Removes this writer's locks on `file`.
pub(super) fn give_up(transaction: &mut Transaction<'_>, file: Ino) -> Result<(), Incomplete> {
    let (writer, now) =
        (transaction.writer(), transaction.get_bytes(&Key::new(file, Part::Locks))?);
    store(transaction, file, &now, |lock| lock.writer != writer, &[], &[]);
    Ok(())
}

/// Takes and removes again the locks by which `after` differs from `before`. Returns whether that
/// conflicts with no lock that has been held since. `first` is what the file's first lost change found.
pub(super) fn repeat(
    transaction: &mut Transaction<'_>,
    (file, before, after): (Ino, &Option<Bytes>, &Option<Bytes>),
    first: &Option<Bytes>,
) -> Result<bool, Incomplete> {
    let (writer, now) =
        (transaction.writer(), transaction.get_bytes(&Key::new(file, Part::Locks))?);
    let since = |list| &locks_and_traces(list) - &locks_and_traces(before);
    let is_own =
        |lock: &FileLock| lock.writer == writer || (lock.is_trace() && lock.pid == writer.0);
    // A trace can claim more than its lock, if that keeps all other mounts away.
    let claims: Vec<_> =
        since(after).into_iter().filter(is_own).map(|it| FileLock { writer, ..it }).collect();
    // A lost change may have cleared away the traces of an earlier absence, which are then back.
    let old_traces = &locks_and_traces(first) - &held(first);
    let is_contested = (since(&now).difference(&old_traces).filter(|lock| !is_own(lock)))
        .any(|rival| claims.iter().any(|claim| clash(claim, rival)));

    let (added, removed) = (&held(after) - &held(before), &held(before) - &held(after));
    // A program that still waits joins the queue again by itself.
    let is_waiter = |lock: &FileLock| lock.writer == writer && lock.family == LockFamily::Queued;
    let stays = |lock: &FileLock| !removed.contains(lock) && !is_waiter(lock);
    store(transaction, file, &now, stays, &Vec::from_iter(added), &claims);
    Ok(!is_contested && locks_of(writer, &now) == locks_of(writer, before))
}

/// The files whose locks are among the `lost` changes, and were not held during any of the others. Once given up, such
/// locks have nothing left to protect. `held` are the files that were locked before the first change.
pub(super) fn unused(writer: WriterId, lost: &[Change], mut held: BTreeSet<Ino>) -> BTreeSet<Ino> {
    let mut unused: BTreeSet<_> = lost.iter().filter_map(|it| Some(it.lock_change()?.0)).collect();
    for change in lost {
        match change.lock_change() {
            Some((file, _, after)) => note_holding(&mut held, writer, file, after),
            None => held.iter().for_each(|file| _ = unused.remove(file)),
        }
    }
    unused
}

/// Has `file` among the `held` if, and only if, `writer` has a lock in its `list`.
pub(super) fn note_holding(
    held: &mut BTreeSet<Ino>,
    writer: WriterId,
    file: Ino,
    list: &Option<Bytes>,
) {
    match locks_of(writer, list).is_empty() {
        true => held.remove(&file),
        false => held.insert(file),
    };
}

/// The locks in a value of [`Part::Locks`].
pub(super) fn held(list: &Option<Bytes>) -> BTreeSet<FileLock> {
    locks_and_traces(list).into_iter().filter(|lock| !lock.is_trace()).collect()
}

pub(super) fn locks_of(writer: WriterId, list: &Option<Bytes>) -> BTreeSet<FileLock> {
    held(list).into_iter().filter(|lock| lock.writer == writer).collect()
}

fn locks_and_traces(list: &Option<Bytes>) -> BTreeSet<FileLock> {
    entries(list).into_iter().filter(|lock| lock.family != LockFamily::Queued).collect()
}

fn entries(list: &Option<Bytes>) -> Vec<FileLock> {
    list.as_ref().and_then(|bytes| Value::decode(bytes).ok()).unwrap_or_default()
}

/// Whether they exclude each other, given that they are different mounts'.
fn clash(left: &FileLock, right: &FileLock) -> bool {
    let overlap = left.first <= right.last && right.first <= left.last;
    left.family == right.family && overlap && (left.exclusive || right.exclusive)
}

fn store(
    transaction: &mut Transaction<'_>,
    file: Ino,
    list: &Option<Bytes>,
    stays: impl Fn(&FileLock) -> bool,
    added: &[FileLock],
    traced: &[FileLock],
) {
    let mut locks = entries(list);
    let end = transaction.end_of_locks(&locks, traced);
    locks.retain(|lock| lock.writer != WriterId::default() && stays(lock));
    transaction.put(Key::new(file, Part::Locks), &[&locks, added, &end].concat());
}
