# An heir lapsed over a change that had never returned

**Found by** a tester of the core.

**How it showed.** A kill with --restart during a 3 s cut lapses the mount over a mkdir that never returned, and --rejoin does not bring it back.

**Cause.** An heir took every batch of its predecessor to have returned.

**Fix.** The writer's record says which batch has last returned. The later ones stand from the heir's first welcome, unless that finds it suspended.

**Cost.** With `--restart`, one more record in shared memory for each change. It has not been measured.

**Test.** `heir-lapses-over-a-change-that-never-returned`.
