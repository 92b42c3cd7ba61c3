# A rewrite through a mapping overwrote another mount's bytes with zeros

**Found by** a developer who was working on related bugs, and first recorded in 665900a5.

**How it showed.** A file was emptied, extended and stored to. Another mount wrote and synced a byte elsewhere in the page, and the commit made it zero.

**Cause.** Beyond a staged truncation, the bytes between stores were not tracked as filler. A linker's output has millions of such stretches, and there was no room for them.

**Fix.** Now that filler is [a bitmap](mapped-save-is-half-done-after-a-crash.md), it is tracked there too. It gives way to just the bytes that the truncation spares. So of two rewrites, the later still replaces the other whole.

**Cost.** Copying 150 MiB of a program into an emptied file through a mapping took 4.4 s, against 2.4 s, in a debug build. A zero that is stored there changes nothing, and so
[gives way too](same-stores-mix-with-other-mounts-write.md) if another mount overwrites that byte meanwhile.

**Test.** `mapped-rewrite-overwrites-other-mounts-bytes`.

**Attacked.** 1,200 random mixes of stores, writes, holes, truncations and syncs, with another mount's writes to other bytes, agreed with a model on both mounts and on a fresh one.
The other mount's holes [did not](mapped-rewrite-fills-other-mounts-hole.md). And if a shortened file has filler and another mount rewrites it, a `read` could show zeros beyond the truncation where the commit keeps that rewrite's bytes (`mapped-truncation-shows-half-a-rewrite`). [That has since been mended](scattered-stores-outnumber-a-commit.md).
