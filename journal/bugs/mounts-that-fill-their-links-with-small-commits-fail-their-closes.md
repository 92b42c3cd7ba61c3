# Mounts that filled their links with small commits got `EIO`

**Found by** an independent hunt through e47d27c6.

**How it showed.** Eight mounts on links of 80 Mbit/s saved files of 3 MiB, with no fault. Steward followed steward, and closes failed.

**Cause.** A commit that met a backlog went ahead after ten seconds, so the lanes had no bound. A full link gets mounts suspended, and each then waited for a checkpoint of the whole backlog. That shared the steward's link with its own mount's uploads, and each change of steward threw it away.

**Fix.** A commit that gets no room in the lanes goes in a pack. A checkpoint goes in parts, and its own mount's packs make way for it ([the design](../lanes-backlog.md)).

**Test.** The case of this name, which is a long one. CI has `lanes-stay-bounded-while-no-checkpoint-ends` and `checkpoint-keeps-its-finished-parts`.
