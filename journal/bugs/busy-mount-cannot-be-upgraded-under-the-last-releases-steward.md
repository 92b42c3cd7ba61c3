# A busy mount could not be upgraded under the last release's steward

**Found by** a tester of the operator's tools.

**How it showed.** With a fast log and a steward of f13bc70f, tarn upgrade of a busy mount of this build fails after 15 s, so a canary cannot go back.

**Cause.** A drain asked for a checkpoint by a message that f13bc70f passes over, and waited only 1.5 s.

**Fix.** It also asks as a fork does.

**Cost.** A few reads of the head during an upgrade on a volume with a fast log.

**Test.** `busy-mount-cannot-be-upgraded-under-the-last-releases-steward`, which needs the other build, and so is not in CI. As found, it mounted with this build and then went back. f13bc70f has since been barred from taking over a mount that it did not make, so the case now mounts with that and upgrades first. Its assertion is the same.

**How it ended.** [No volume is shared with that release any more](../level-2.md), so the case has gone.
