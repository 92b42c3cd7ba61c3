# Another user could fail a run

**Found by** a tester of the store's rules and of permissions.

**How it showed.** One user can make another's `tarn run` or `tarn batch` fail with 125, by joining it and losing a write to a file of their own.

**Cause.** The tag alone made a member, and anybody can read it in `/proc/PID/limits`.

**Fix.** A batch records the real user who began it. Its tag counts only in a process of that user, or in a descendant of one that carries it (`membership.rs`). The request's own user would not do: a set-user-id program would let anybody into root's batch. Descent alone would not either, since orphans must stay members.

**Cost.** A read of `/proc/PID/status` for each of a member's requests. An orphan that has also changed its user leaves a batch, so its closes wait for the store.

**Test.** `another-user-fails-a-run`.
