# A call that the daemon could not see was sent back twice

**Found by** the history checker, and first recorded in 143511c8.

**How it showed.** In the checker's `containers` scenario, one of five simultaneous removals of symbolic links gave `ESTALE`, just after another mount's stall.

**Cause.** A call [starts again](resumed-move-overtakes-a-path.md) if a link that it may have followed has lost its name, but never twice in a row, since the kernel gives a second `ESTALE` to the program.
Callers outside the daemon's pid namespace count as one thread. So each answered for the links that the others had looked up, and another's request used up the pass that was meant for its second try.

**Fix.** The pass of such a caller is for the last name in its path, which the second try gives again (`Lookups::restart_if`).

**Cost.** None.

**What is left.** Simultaneous calls on the same last name, in different directories, still share a pass.

**Test.** `unseen-callers-start-again-twice`.

**Attacked.** After a stall, four threads made, moved and linked files through 240 moved symbolic links, then moved and removed those. No call failed.
