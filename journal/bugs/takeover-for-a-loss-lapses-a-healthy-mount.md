# A takeover for a loss lapsed a healthy mount

**Found by** a tester of the fixes.

**How it showed.** Under a steward of f13bc70f, one member lost writes. Another, which could not reach that one, lapsed.

**Cause.** [The takeover for a loss](last-releases-steward-lets-a-rename-publish-a-lost-file.md) did not ask whether the members could join their new steward.

**Fix.** The mount claims the head only if every member's machine has just answered it. [A one-way firewall](takeover-from-behind-a-firewall-lapses-a-healthy-mount.md) passes that test.

**Cost.** While any member is out of its reach, no other mount hears of its loss.

**Test.** `takeover-for-a-loss-lapses-a-healthy-mount`.

**How it ended.** [No volume is shared with that release any more](../level-2.md), so the case has gone.
