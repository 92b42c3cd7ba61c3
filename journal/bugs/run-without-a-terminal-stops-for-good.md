# A run without a terminal stopped for good

**Found by** a tester who attacked [the run's own session](orphan-of-the-callers-session-passes-for-a-member.md), which had brought it in.

**How it showed.** A command sent itself `SIGTSTP`, and nothing continued it. Outside a run it is ignored.

**Cause.** The keeper now stayed in the command's session, so that the command's group was no longer orphaned.

**Fix.** A process that ends at once begins the session, and the keeper leaves it as before (`gate/src/session.rs`). That costs such a run one more `fork`.

**Test.** `run-without-a-terminal-stops-for-good`.
