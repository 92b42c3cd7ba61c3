# A daemon outlived a panic

**Found by** a developer, in a run of `contested-files-outlast-faults`.

**How it showed.** An `fsync` panicked. The daemon went on logging and rejoining, and never answered that call.

**Cause.** Only the release profile said `panic = "abort"`. Cargo ignores that when it builds for tests, and tokio then catches a task's panic. The log shows that the process went on, so that build unwound; how it had been made was not recorded.

**Fix.** Every runtime is started with a hook that aborts.

**Cost.** None.

**Test.** `a_panic_in_any_task_ends_the_process`.
