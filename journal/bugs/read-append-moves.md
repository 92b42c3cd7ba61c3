# Appended bytes moved after a read had shown them

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 5826feac.

**How it showed.** One mount staged a write at the end of a log, a second appended there, and a third read the record. The first mount's commit moved it all the same,
if the file had been truncated meanwhile without losing the record, or if the reader was cut off as it read.

**Cause.** Word of a read names the file's lineage, and was ignored once any truncation had changed that. And a mount doubted what it had heard only if its *own* link had broken.

**Fix.** If the lineage has changed since the write, any read of the file that has been heard of counts. And when a mount rejoins or is suspended, the steward tells the others
(`Unheard`) before its leases can go to them, so they assume that it has read everything.

**Cost.** One more message in the protocol. After any mount's stall, a commit that would have moved appends fails instead ([since narrowed](handover-fails-a-write-beside-appends.md)), and a new file that was
open at that moment is dated afresh by its first commit.

**Test.** `read-append-moves`.

**Attacked.** The record was read through a mapping, on the appending mount, on a read-only mount, and on mounts that were then unmounted or killed. A truncation
that kept it followed, and the first three were also tried without. It never moved.
