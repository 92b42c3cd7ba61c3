# A late removal took a file that a mount had opened as a firewall rejected it and the steward crashed

**Found by** reading, and then shown on real mounts.

**How it showed.** A mount removed a file and stalled. Another opened it for writing, and the steward crashed before it had passed that on. A firewall rejected the opener, so the next steward took it for dead.
The first mount removed the file again, and what the opener then wrote and closed went to a file with no name.

**Cause.** Only the steward's own opens stored a [marker](late-removal-takes-a-stewards-open.md), so nothing showed that another mount had more to tell.

**Fix.** Every mount stores one, once the steward has heard of the open (`mount/uses.rs`). A suspension drops a marker, and a join tells a new steward of opens that no marker follows. So if the link
changes meanwhile, the open does both steps again.

**Cost.** During an absence, which lasts for 30 s after a crash, one PUT when a mount first opens an older file for writing. If that mount and the steward then die within about 0.15 s, a redo waits for up to 30 s.

**Test.** `late-removal-takes-a-rejected-mounts-open`, and `a_removal_spares_a_file_that_a_rejected_mount_opened_as_the_steward_crashed` in the simulator.

**Attacked.** Only its cost was measured. Three seconds after another mount's crash, opening 100 files for writing took 3.3 s, where it had taken 0.1 s, on a store that takes 20 to 80 ms.

**Open again.** The case failed once in a full run of the tests. With 30 copies at once, it then failed 2 times of 60 on f13bc70f, and 18 of 60 on 22b50a00. Neither the race nor the difference has been traced. The case is unchanged, and is expected to fail.
With 20 copies at once, it failed 2 times of 60 on f13bc70f, never on daafcdc7, and 16 times on 22b50a00. So a commit between those two has made it likelier.

**Traced.** The removal has no part in it. The opener usually stores its create in the moment between the steward's death and its own pause. If not, that create is lost to the two faults, and the opener must lapse.
Its write then [succeeded all the same](write-succeeds-after-its-mount-has-lapsed.md). With the pause before the kill, all three builds failed 4 times of 4, so they differ only in how often that moment suffices.
