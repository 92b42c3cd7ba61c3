# A full quota emptied a file with holes that was being rewritten

**How it showed.** A crash had left a volume over its quota. A program opened a file that had a hole with `O_TRUNC`, and wrote as many bytes as it had held. That gave `EDQUOT`, and left the file empty.

**Cause.** Near twice the limit [a write must lie in place](close-fails-at-twice-the-quota.md), which no write to a file with holes did. That looked at the committed file, though the staged truncation does away with all of it.

**Fix.** A file that is being emptied counts as one without holes (`fs/src/quota/charges.rs`). Its writes lie within its first bytes, so any number of them still leave it no larger.

**Cost.** None.

**What is left.** A rewrite that skips holes or appends is still refused there (`full-quota-empties-a-sparse-copy`), where it was accepted before that rule. It is the very call with which
`quota-evaded-by-merging-rewrites` doubles a file, and its mount cannot know in time that another has staged an overwrite. The other way to bound that is to fail a `close`, which loses accepted writes.

**Test.** `full-quota-empties-a-rewritten-sparse-file`.
