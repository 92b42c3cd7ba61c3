# An outage let a lock file's rename succeed unsaved

**Found by** a tester who was checking the promises.

**How it showed.** In an outage, git's renaming of `main.lock` waits 40 s and then succeeds although it is not stored. After a crash the branch is old again, and its lock file is back for good.

**Cause.** The call ignored the failure of its wait for the store, since its change had taken effect.

**Fix.** It waits out the outage, as an unlock does, and fails if its mount lapses. So do the removal of such a file and of SQLite's lock directory.

**Cost.** The call, and others in its directory, can wait for over 40 s.

**Test.** `outage-lets-a-lock-files-rename-succeed-unsaved`.
It used to wait for the rename without limit, so only a failure could satisfy it. It now kills the mount after 50 s, and asserts the same of a rename that has succeeded by then.
