# A signal fails a static program's call

**Found by** the developer of [a run's network](../run-network.md#can-calls-that-never-wait-go-unstopped), who lists what was tried.

**How it shows.** In a run, `kill` and calls on sockets give `EINTR` to a program that does not load the preloaded library, if its handler lacks `SA_RESTART`.

**Cause.** In the kernel's `seccomp_do_user_notification`, a caller sleeps interruptibly until `should_sleep_killable`, which needs the keeper to have taken the call.
A signal before then withdraws the call, of which the keeper never hears.

**Still open up to Linux 7.3.** The keeper now asks for `SECCOMP_FILTER_FLAG_RESTART_BEFORE_RECV`, by which later kernels restart such a call, and does without if that is rejected.
We had only 7.3, so only the rejection has been tested.

**Test.** `signal-fails-a-static-programs-call`, which is expected to fail.
