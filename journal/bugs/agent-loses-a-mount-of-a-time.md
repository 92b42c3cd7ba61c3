# The agent lost a mount of a time

**Found by** a tester of upgrades and connectors.

**How it showed.** The agent forgets a mount of `URL@TIME` at once: it is not listed, `stop-mounts` leaves it, and the member who made it cannot unmount it.

**Cause.** It wanted the mount's source to equal the URL that was asked for, but a daemon names the point's exact time.

**Fix.** The agent and the CSI driver share `MountEntry::may_be_of`. The driver also uses it to leave another volume's mount alone when it is asked to unpublish.

**Cost.** None.

**Test.** `agent-loses-a-mount-of-a-time`.
