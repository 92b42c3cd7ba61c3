# A `chmod` or `touch` showed other mounts an empty file, or half a rewrite

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 5826feac.

**How it showed.** While a program rewrote a file, another ran `chmod` or `touch` on it, and other mounts read the part that had been written so far. Setting a time or a set-id bit
before the first write showed them an empty file. Extended attributes, for their part, were still shared and stored ahead of the bytes that they described.

**Cause.** [The commit that goes with a change of attributes](attributes-overtake-their-bytes.md) was made whoever asked, and for extended attributes never.

**Fix.** One rule for all attributes (`Staged::goes_with_attributes`). A file that has been emptied is committed with them only if bytes have followed, and the caller may be the process that wrote
those. Otherwise the change is stored by itself, and the later commit does not undo it.

**Cost.** Such a change describes the old bytes until the commit (`attributes-overtake-an-unfinished-rewrite`, open). That cannot be helped: other mounts must see it at once, and may see neither an
empty file nor half of one, which leaves only the old bytes. The writer's own call after some bytes cannot be told from that of `cp -p`, and so still commits them
([unless it only takes permissions away](writers-chmod-publishes-half-a-rewrite.md)). So does anybody's, if the daemon cannot see its callers. A change by another thread than the last writer reads a file in `/proc`.

**Test.** `attributes-publish-half-a-rewrite` and `xattr-overtakes-its-bytes`.

**Attacked.** A `chmod` or `setcap` let the rewrite [keep another mount's privileges](chmod-lets-a-rewrite-keep-later-privileges.md), and a writer's thread that
[had ended](ended-threads-rewrite-is-published-early.md) let anybody publish it. After a rejoin, lost writes [failed other programs' changes](lost-writes-refuse-attributes-after-a-rejoin.md).
All three are fixed. A failing `setxattr` or `removexattr` published nothing, nor did a write that cleared a set-id bit, and 9 MiB went with their attribute.
