# A slow checkpoint failed a suspended mount's save

**Found by** the developer who [bounded the lanes](../lanes-backlog.md), as `files-under-a-mebibyte-fail-their-closes-on-full-links`.

**How it showed.** Eight mounts filled links of 80 Mbit/s with files of 900 KiB. In one run of two a save gave `EIO`, with no fault.

**Cause.** Full links drop heartbeats, so mounts are suspended. Each resumes only once the steward has checkpointed its lane, behind up to 128 MiB of the others' files. That can take over 40 s, and its calls took the wait for an outage.

**Fix.** A suspended mount keeps reading the head, which shows each part of a checkpoint as it ends. No wait is given up within 30 s of such an end, unless the head has stopped or the mount has lost its id (`coordination/src/mount/headway.rs`).
A mount that is really cut off is dropped from the head after 30 s, so its calls fail when they did.

On links of 40 Mbit/s, mounts then waited for up to 69 s, and no call failed.

**Not chosen.** A lower limit on the lanes while checkpoints are slow would shorten the wait. But the first burst fills them before anybody knows the links' speed, so some slower link would still have failed.

**Test.** The case of this name, in which a proxy slows three parts, and the one on full links, which is a long one.
