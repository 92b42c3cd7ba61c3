# A full quota emptied a file that was being rewritten

**How it showed.** On a volume that was over its quota, `echo text > file` emptied the file and then failed with `EDQUOT`.

**Cause.** A shell closes a duplicate of the descriptor before it writes, which commits the truncation. The write was then
compared with an empty file, and refused as growth.

**Fix.** An open file remembers what it held before a truncation, and what the volume held (`fs/src/quota/rewrites.rs`). Up to its
old size, it may take the volume back to that level. A plain credit would defeat the quota: truncate a file and keep it open, give
the room to another, repeat, and then fill them all. Holding the room until the close would keep `server > huge.log` from freeing
anything. So the room is anybody's, and once another write on the mount has grown the volume, the rewrite has only the quota and a
leeway of a thousandth (at least 1 MiB). That is enough for a source file beside a program that takes every free byte.

**Cost.** A mount that writes alone can exceed the limit by that leeway, through rewrites only.

**Test.** `full-quota-empties-a-rewritten-file`, and in `life_cycle/quotas.rs`, `the_room_of_a_truncated_file_is_not_given_out_twice`.

**Attacked.** With two mounts the leeway added up ([fixed](quota-evaded-by-ratcheting-rewrites.md)), and so do races (`quota-evaded-by-racing-rewrites`, open).
A large rewrite still fails if its room is taken (`rewrite-finds-its-room-taken`). One of three things must give there: if the room is anybody's at once, and the
rewrite always fits, then each truncation doubles its bytes, and no quota holds.
