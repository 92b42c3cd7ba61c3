# After any stall or change of steward, a write beside unread appends was refused

**Found by** a tester who was checking the promises, and first recorded in 0188449d.

**How it showed.** A mount had staged a write at the end of a log, and another appended there. If the steward then unmounted, or any mount's link broke, the close failed with `EIO`, though nobody had read the record.

**Cause.** [Word of a read](read-append-moves.md) might have been lost, so after each such event every file counted as read, on every mount.

**Fix.** Only the files of which word can really be missing count as read.

- A mount that joins names those that it has spoken of since its last answered heartbeat. For a mount that is sealed, they are those that it held leases on.
- The steward numbers its reports and keeps the latest, so a mount that was away is sent what it missed.
- A steward that names a successor says so first. From then on mounts take no heartbeat's answer as proof, and so name in their joins all that they have said since. The successor's reports then follow on without a gap.

**Cost.** Two fields in a join, one in a welcome and one more message, in protocol 13. The steward keeps up to 512 KiB of reports.

**Test.** `handover-fails-a-write-beside-appends`, and `read_appends.rs` in the simulator, which also reads the record at many moments of single and double faults.

**What was left.** A mount that dies or is cut off with a lease on the file may have read it and told nobody, and after a steward's crash nobody knows who held what. [The guard](crash-fails-a-write-beside-appends.md) answers for that.

**Attacked.** On real mounts, 30 of 60 logs were read during a handover while their writer was paused: no line that was read moved, and all the others did. `appends_that_are_read_during_a_handover_stay` has the writer miss the last reports, also while the reader unmounts, and a unit test overflows the kept reports. Nothing broke.
