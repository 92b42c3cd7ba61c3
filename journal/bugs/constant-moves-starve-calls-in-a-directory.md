# Constant moves of a directory starved the calls in it

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in 45a43531.

**How it showed.** While another mount moved a directory from parent to parent without a pause, calls in it waited for seconds, and could fail with `ESTALE`. That began when [nodes were made to follow their directories](dot-dot-is-old-parent.md).

**Cause.** A check of permissions waits until the kernel has the directory in its true parent. Each try was given up if the directory had moved again meanwhile.

**Fix.** Once a try has been outrun, any parent will do that the directory has had since the request came (`fuse/src/namespace/parents.rs`). The node goes there only if it has not moved since that parent was read,
and no other call has found it in its true parent since. So `..` never goes back to a parent that the directory had left before a call began.

**Tried first.** Keeping the directory's lease during a try. The mover then waits with the lease on the parent, which the try needs. Half of the tries took the whole 250 ms that they were allowed, and held the mover up as long.

**Cost.** None, unless a try is outrun. At 600 moves a second, a create and an unlink together take 0.2 s. Calls now get through between moves, so under a daemon without root
[two moves can turn back the same call](unseen-rename-in-a-moved-directory-stalls.md), where it would have waited for the end of them. With a rename under way and 25 to 200 moves a second, that failed about one call in 2,000.

**Test.** `constant-moves-starve-calls-in-a-directory`. `dot-dot-keeps-up-with-constant-moves` guards the rule for `..`.

**Attacked.** Three threads followed `..` and called `getcwd` during some 300 moves a second: to new parents, round a ring of five, beside lookups of the new name, under a daemon in a container, and with each old place taken again or removed.
`..` was never a parent from before the call, nor older than an answer already given, and neither was the parent in `getcwd` where none was visited twice. With the old place taken, [`getcwd` failed](getcwd-fails-after-quick-moves.md).
With it removed, one `..` in 60 gave `ESTALE`, against one in four before this fix. In the ring, `getcwd` failed or showed a made-up or former name, as it did before.
