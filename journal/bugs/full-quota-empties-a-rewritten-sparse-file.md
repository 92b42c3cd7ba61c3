# A full quota emptied a file with holes that was being rewritten

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in c16802e2.

**How it showed.** A crash had left a volume over its quota. A program opened a file that had a hole with `O_TRUNC`, and wrote as many bytes as it had held. That gave `EDQUOT`, and left the file empty.

**Cause.** Near twice the limit [a write must lie in place](close-fails-at-twice-the-quota.md), which no write to a file with holes did. That looked at the committed file, though the staged truncation does away with all of it.

**Fix.** A file that is being emptied counts as one without holes (`fs/src/quota/charges.rs`). Its writes lie within its first bytes, so any number of them still leave it no larger.

A copy that skips the file's holes (`full-quota-empties-a-sparse-copy`) writes where the committed file has data. Any number of such writes leave it no larger either, so they are accepted too.
One of each kind, on two mounts, can double a file with holes. So the second kind ends once the volume is far over without counting overwrites, and the last such race begins at no more than twice the limit.

**Cost.** None.

**What was left.** A rewrite that appends, or writes in other places, was still refused there. That has [an entry of its own](full-quota-empties-a-file-refilled-by-appends.md).

**Test.** `full-quota-empties-a-rewritten-sparse-file`, `full-quota-empties-a-sparse-copy`, and for the bound, `quota-evaded-by-merging-sparse-rewrites`.

**Attacked.** Three mounts raced to punch, empty and refill one sparse file, over its data, in its first bytes and in new places, for up to eight rounds on each of 25 files. No close failed, and no file passed 2.5 times the limit.
