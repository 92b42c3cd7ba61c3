//! Which requests a cap on the volume's requests to the store holds back.

use tarn_format::Ino;
use tarn_fs::Expense;

use super::heading::{Detail, Heading};
use super::meter::Operation;
use super::table::Effect;
use crate::caller::Caller;
use crate::kernel_cache::KernelCache;

/// The daemon's own calls and the kernel's write-backs never wait, since leases may depend on them.
pub(super) fn pause_for_cap(
    KernelCache { filesystem, files, .. }: &KernelCache,
    heading: Heading,
    caller: Caller,
) -> Option<impl Future<Output = ()>> {
    use Operation::*;
    let expense = match heading.operation {
        _ if caller.is_own() || !heading.effect.is_part_of_call() => return None,
        Close | Fsync => Expense::Save,
        Write if let Detail::WritesDirectly(bytes) = heading.detail => Expense::Write(bytes),
        Open | List | Read | Write | Create | Remove | Rename | SetAttr => Expense::Work,
        Xattr if heading.effect.is_change() => Expense::Work,
        Lookup | Stat | Xattr | Lock | Release => return None,
    };
    let file = Ino(heading.subject().0);
    let mut pause = filesystem.quotas.pause_for_cap(expense, file)?;
    // A call keeps its file locked in the kernel, so only the first of its pieces waits for long.
    let is_sequel = || files.write_calls(file).is_some_and(|it| it.awaits_sequel());
    if matches!(expense, Expense::Write(_)) && is_sequel() {
        pause = filesystem.quotas.pause_for_cap(Expense::Work, file)?;
    }
    let closed = heading.handle.filter(|_| heading.effect == Effect::Closes);
    let is_only_read = closed.is_some_and(|it| files.get(it).is_ok_and(|it| !it.access.writes));
    (!is_only_read).then_some(pause)
}
