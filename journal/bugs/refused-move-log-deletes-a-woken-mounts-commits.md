# A refused move-log deleted a woken mount's commits

**Found by** a tester of the operator's tools.

**How it showed.** `tarn move-log` took a frozen mount for dead. That woke and closed a file while the command listed the old log. The command failed, but had deleted the segment with that close, and a crash then lost the file.

**Cause.** [An earlier fix](purge-misses-segments-in-an-old-fast-log.md) deletes spent segments before the head is swapped. It took all of a checkpointed member's segments for spent, but a suspended member resumes under its old id, in later slots.

**Fix.** Of a listed member, it deletes only the slots that the head shows to be checkpointed. That is true of them whatever happens next.

**Cost.** A segment that landed beyond a listed member's seal stays in the old log, and the command says that bytes may be left.

**Test.** `refused-move-log-deletes-a-woken-mounts-commits`, and `moved_logs.rs` in the `volume` crate.
