# An heir kept a lock whose close had failed

**Found by** a tester of the core.

**How it showed.** An fcntl lock whose close failed in an outage is never freed if the daemon is restarted meanwhile and a duplicate stays open.

**Cause.** The unlock that was left to be finished was only a task.

**Fix.** The stretches that such a task has yet to unlock are in the estate, and an heir starts the task again.

**Cost.** None.

**Test.** `heir-keeps-a-lock-whose-close-failed`.
