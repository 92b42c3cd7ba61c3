# A takeover from behind a firewall lapses a healthy mount

**Found by** a tester of the fixes.

**How it showed.** Under a steward of f13bc70f, a member that no other could dial lost writes, and the others lapsed.

**Cause.** [The takeover for a loss](last-releases-steward-lets-a-rename-publish-a-lost-file.md) cannot have a daemon of f13bc70f dial back as a trial.

**Still open.** The takeover stays, since its bug lost a saved file in silence. To give the office back was not built.

**Test.** `takeover-from-behind-a-firewall-lapses-a-healthy-mount`.

**How it ended.** [No volume is shared with that release any more](../level-2.md), so the case has gone.
