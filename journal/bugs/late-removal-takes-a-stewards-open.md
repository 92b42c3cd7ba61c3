# A late removal took a file that the steward had opened as it was cut off

**Found by** a developer who was working on related bugs, and first recorded in 7ee684cb.

**How it showed.** In the simulator. A mount removed a file and stalled. The steward's own mount opened it for writing just as its network failed. Under the next steward
the first mount removed the file again, and whatever the second then wrote went to a file with no name.

**Cause.** An open [waits until the steward has heard of it](late-removal-takes-an-unheard-open.md), but a steward can take that word with it. Only a lost move of a
directory waited for the mounts that had yet to join the successor.

**Fix.** Every lost change waits for them if it takes a path from a file or a link that others can have seen (`Meanwhile::needs_all_opens`). That covers their locks, the links that they followed, and a mount that was cut off
together with the steward. Having the open wait for a second mount to hear of it would not do: a steward suspends its only peer, and then has nobody to tell.

**Cost.** If the steward changes while a mount is already suspended with such a change, and another mount is stalled or its machine has vanished, the first waits for up to 30 s more.
That counts towards a call's 40 s, so after a cut of over 10 s a call can fail, though nothing is lost. A mount that is suspended by the new steward itself does not wait. Protocol version 14.

**A firewall that rejects.** A mount whose port refuses connections is taken for dead, so the file still went if a firewall began to reject the steward at that moment. Waiting for every such mount
made an `fsync` take 36 s instead of 5 s after a short cut beside any crash of the steward, and was undone. Now the steward's own open stores a *marker*, an empty batch, before it returns.
A witness that has heard of the marker has heard of the open. If none has, or there is no witness, the closed port is not believed: the redo waits, and that mount is not given up early.

**Cost of that.** During an absence, one PUT when the steward's mount opens an older file for writing, unless it has nothing new to report. The wait of up to 30 s follows a true crash only if that came within about 0.15 s
of such an open, or no witness is left, as on a volume with two mounts. A marker that nobody has heard of counts as an unheard write, so it makes a lost move of a directory conflict if the steward never returns.

Every mount's opens [now store a marker](late-removal-takes-a-rejected-mounts-open.md).

**Test.** `a_removal_spares_a_file_that_a_mount_opened_for_writing_as_it_was_cut_off`, and the four that follow it in `tools/simulator/src/tests/witnesses.rs`.

**Attacked.** On real mounts, a mount that was cut off with a removal while the steward was killed did not wait for the dead one. 25,000 fresh seeds of the simulator showed no fault in this wait.
The marker was tried on real mounts, with 32 opens by eight threads and a snapshot during the absence. No open took over 40 ms. After a kill or an unmount of the steward, the mount that came back waited 0.3 s at most.
When a firewall rejected the steward just after its open, the file was spared and its write saved. A removal of another file waited for the firewall's 8 s, and was then stored.
