# cpio joins the hard links of two mounts

**Found by** a tester of the last leads, at 5a015242.

**How it showed.** With no fault. Two mounts each made a file with two names. GNU `cpio` archived and restored them without an error, in the formats `newc`, `odc` and `bin`. All four names then had the first file's bytes.

**Cause.** An inode number is its maker's id in the high 32 bits, and a count from 0 in the low. `cpio` keeps at most the low 32, and takes files with several names and equal numbers for one.

**Fix.** Numbers now [fit in 32 bits](../inode-numbers.md) for as long as they can.

**Test.** `cpio-joins-hard-links-of-two-mounts`. It compares the numbers. With `--renumber-inodes` or `-H ustar` both files came back.
