# `tarn quota` blamed an old build for what a rival command had done

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** One command set a volume's first limit on bytes, while another set `--inodes none`. The first failed with `its steward is a build that knows nothing of quotas`. So it does on 0c457dc2. With `--inodes 100` both succeed.

**Cause.** The second command finds no limit left, and so removes the record with which the first has begun the count. `count` takes a missing record for the work of an old steward, so the loop that should begin again never does.

**Fix.** The steward is blamed only if the record is there and has not been counted. If it has gone, the command begins again.

**Cost.** A second count, in that race alone.

**Test.** `rival-quota-command-is-taken-for-an-old-build`.

**Attacked.** The case fails on 36ff6e0c and holds at eea4a4d9. With a third command, [the false reason remained](two-rival-quota-commands-are-taken-for-an-old-build.md). And a command now counts again for as long as a rival keeps removing the quota, without a word: 50 s in one run.
