# A full quota emptied a file that was being rewritten

**Found by** the first hunt, at ae38934.

**How it showed.** On a volume that was over its quota, `echo text > file` emptied the file and then failed with `EDQUOT`.

**Cause.** A shell closes a duplicate of the descriptor before it writes, which commits the truncation. The write was then
compared with an empty file, and refused as growth.

**Fix.** A file may hold again what it held before a truncation. A first fix allowed that only within a leeway, and has been
[replaced](rewrite-finds-its-room-taken.md).

**Cost.** See there.

**Test.** `full-quota-empties-a-rewritten-file`, and in `life_cycle/quotas.rs`, `the_room_of_a_truncated_file_is_not_given_out_twice`.

**Attacked.** With redirections, `dd`, `truncate`, `sed -i`, git and SQLite on two mounts, at the limit and with the limit lowered to a quarter of the use. Nothing failed that had worked before the fix.
After a crash had left the volume over its limit, [a file with holes was emptied](full-quota-empties-a-rewritten-sparse-file.md).
