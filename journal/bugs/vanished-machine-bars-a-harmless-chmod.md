# A vanished machine barred a harmless chmod

**Found by** the simulator, with seed 73001968, once [its judge was stricter](progress-judge-excuses-too-much.md).

**How it showed.** After a machine had lost power with writes staged, every grant of access to that file gave `EIO` until `sync FILE`. So did a rename of it, or of a directory above it.

**Cause.** The steward cannot tell a dead machine from one that is cut off. A program there can ignore its failed close and report success by another way, so its entries become losses.

| Option | Outcome |
| --- | --- |
| Drop a silent mount's entries | Not built. A cut of 30 s would let a rename publish an emptied file. |
| After five minutes, bar only a rename over another file | Built, and dropped. `rm file; mv next file` and a swap of directories would then destroy the saved copy after a longer cut. |
| Let a grant pass if the lost writes replaced no committed byte | Built, and undone. It leaks nothing, but it opens up a file that lacks its writes, which `stalled-writers-file-is-never-published-empty` forbids. |
| **Keep the bar until `sync FILE`** | Chosen. The log says how to find the file. |

**Could only overwrites and truncations bar a grant?** We looked again, since ten profiles of [the promise check](../last-checks.md#the-promise-check) fail on this, and built nothing.

- It would not mend those. Their mounts all keep the file mapped through an `O_RDWR` descriptor, and so [could have overwritten any byte](stalled-mapper-holds-up-a-saved-files-rename.md) unknown to their daemons. Beside a mount that was paused for 10 s and had only used `sendfile`, a `chmod` took 10.1 s if that descriptor was `O_RDWR`, and 1.6 s if it was read-only.
- By reading, it would leak. A mount that is entered as only adding can be cut off, and [then overwrite the secret](write-behind-a-cut-is-published-empty.md). Today its entry bars that grant.

**Test.** `vanished-machine-bars-a-harmless-chmod`.

**Since fixed** by [the marks](../marks-of-unsaved-writes.md).
