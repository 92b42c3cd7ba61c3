# `copy_file_range` between two files waited beyond its deadline

**Found by** a tester of the fix for [`truncation-outwaits-deadline`](truncation-outwaits-deadline.md).

**How it showed.** On a mount that was cut off for 51 s, the call waited for 48 s, until the cut ended. A copy within one file gave up after 40 s. It is the same on 0c457dc2.

**Cause.** The kernel asks for the target's `security.capability`, but sends COPY_FILE_RANGE to the source's node. `goes_on` in `requests/queues.rs` wanted the same node in both.

**Fix.** For a copy, `goes_on` compares the target.

**Cost.** None beyond that of the earlier fix.

**Test.** `copy-between-files-outwaits-deadline`.

**Attacked.** The case fails on 3f2acc65. A copy of 9 MB, and one into a set-id file, ended after 40 s, as did a truncation and a write behind the first. They took 50 s before.
