# Ending a run early emptied a file that it was rewriting

**Found by** a tester who was attacking [the fix for silent runs](silent-run-outlives-its-lost-work.md), which had caused it.

**How it showed.** A kill lost a background job's log. When that job exited the run was ended, and another member's rewrite of a saved file was committed empty.
A careful program was also killed as soon as it started any child, before its fsync could tell it to save again, or at its exit after an upgrade.

**Cause.** That fix killed the run's programs at the first unheard close of lost writes. The mount was healthy, so the close at a rewriter's death committed its bare truncation.

**Fix.** It was undone, with the two that came with it: they were for broken promises, and this lost data. A new attempt must abandon the run's rewrites before it kills, and spare a handle that its writer still has.
By reading, a run that is ended at its next output has the same need.

**Tests.** `ended-run-empties-a-file-that-it-was-rewriting`, `child-ends-a-run-before-its-writer-can-hear`, `upgrade-ends-a-run-that-has-heard-of-its-loss`.
