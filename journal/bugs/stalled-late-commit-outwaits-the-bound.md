# A stalled mount's late commit holds others up for 3 s (open)

**Found by** the author of [a fix that was undone](unseen-direct-close-is-overtaken.md).

**How it showed.** A mount that had announced a late commit was paused. Another mount's `stat` of that file waited for 3 s, where 2.5 s is promised.

**Cause.** The writer is suspected only after a second, and suspended 1.5 s later. The question is repeated once a second (`await_late_commits`).

**Test.** `stalled-late-commit-outwaits-the-bound`, which is expected to fail. No fix has been tried.

**Since then** the mechanism [has been replaced](../changes-that-no-close-follows.md).
