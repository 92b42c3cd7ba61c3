# A descriptor with `O_PATH` kept `DELETE_SELF` back for good

**Found by** the author of [the fix for open files](open-file-raises-no-delete-self.md), attacking it. It is older than that fix.

**How it showed.** Another mount removed or replaced a watched file that a program held with `O_PATH`. No `DELETE_SELF` came, even after the close.

**Cause.** A name that is in use cannot be pruned, and the daemon never hears of such a descriptor's close.

**Fix.** The replay of a watched file's last removal looks that name up (`drop_stale_name` in `replay/calls.rs`). The kernel then stops caching it, and so lets it go at the close.

**Cost.** One more replayed lookup for each such file.

**What is left.** A descriptor that was opened by another of the file's names, which was removed earlier (`earlier-name-keeps-delete-self-back`).

**Test.** `path-descriptor-keeps-delete-self-back`.

**Attacked.** The case fails on 9335c3d8. [Other removals](cached-name-keeps-delete-self-back.md) showed no harm.
