# A late removal took a file that a mount had opened as it was cut off

**Found by** a developer who was working on related bugs, and first recorded in ff1cdb78.

**How it showed.** A mount removed a file and stalled. Another opened it for writing in the second after its own link had failed. The first came back and removed the file again,
and whatever the second then wrote went to a file with no name.

**Cause.** The open was answered under the mount's leases, and word of it was only sent. A mount that is suspended loses its leases without having been heard.

**Fix.** While a writer is absent, an open for writing returns only once the steward has answered a heartbeat that followed the word. If the mount has lost touch meanwhile and
the file has lost its last name, the open fails with `ESTALE`, and the kernel walks the path again. Files that the mount has made during the absence need no such wait.

**Cost.** A round trip to the steward for each such open, during an absence, which lasts for 30 s after a crash. If the steward has failed, the open waits for the next. No change of protocol.

**Still open.** The steward's own mount is answered at once, so [the redo waits for it instead](late-removal-takes-a-stewards-open.md). If the late change only moves the file, or takes
one of several names, the open succeeds on the file in its new place.

**Test.** `late-removal-takes-an-unheard-open`, and `an_open_for_writing_that_the_steward_never_heard_of_does_not_outlive_a_late_removal`.

**Attacked.** Two mounts kept opening files for writing, one of which was being replaced, while a third was absent. The opener was paused or cut off, and the steward paused or killed. No open failed, and none waited over 1.7 s beyond its own mount's stall.
