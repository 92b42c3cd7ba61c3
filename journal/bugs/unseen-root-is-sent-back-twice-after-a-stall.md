# Under a daemon in a container, root's move gave `ESTALE` after another mount's stall

**Found by** a tester of the promises, with `tests/promises/relay`.

**How it showed.** Root moved another user's directory, with no call racing it, within seconds of another mount's fault. Its calls on others' names in a sticky directory failed in the same way.

**Cause.** Such a call is always sent back to the kernel once, to have its permissions checked (`permissions/referrals.rs`). After a stall, a call is also sent back if its path may have led through
a name that has since been lost (`fs/src/lookups.rs`). The kernel starts a call again only once, and there were two ways to need both:

1. A directory above had been renamed. The first try was sent back for its path, before its permissions were looked at, and the second for those.
2. Any program had looked at a renamed link between the two tries. All unseen callers count as one, and a link was doubted for every name that it had lost, whichever it had been found by.

**Fix.** A move or removal that is sent back for its path has its permissions tried too, so that one restart serves both. A link is doubted only for the name by which it was followed.

**Cost.** A few more reads in a call that is being sent back anyway.

**What is left** takes a true race: the stalled mount comes back, or takes the path away, in the middle of the call. `ESTALE` is then the safe answer, as [for any call that must be checked twice](../../docs/semantics.md#calls-that-the-daemon-cannot-inspect).

**Test.** `unseen-root-is-sent-back-twice-after-a-stall` and `unseen-root-is-sent-back-for-anothers-link`.

**Rerun.** `relay` with mostly renames and seed 296628 still gave one `ESTALE` in 99,300 calls with the first half of the fix, and none in 131,310 with both.

**Attacked.** Both cases fail on 0c457dc2, and hold at a92076ba. With mostly renames, and pauses, cuts and cleanups, `relay` gave three such `ESTALE` in 23,558 calls at 36ff6e0c, and none in 22,310 at a92076ba. Nor did 50,796 more calls under all its faults.
One `mkdir` there gave `ESTALE` for `EEXIST`, which is [a listed difference](../../docs/semantics.md#calls-that-the-daemon-cannot-inspect) that `relay` does not excuse.
`df` was too high at 36ff6e0c, which lacks [the fix for renamed files](removal-of-a-renamed-file-frees-no-quota.md), and right in all three runs with it.
