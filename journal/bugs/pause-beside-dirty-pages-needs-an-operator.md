# A pause beside dirty pages needed an operator, even with `--rejoin`

**Found by** [a tester of rejoins](../attacks/rejoins-and-merges.md).

**How it showed.** A daemon with `--rejoin` alone was stopped for half a minute, while a mapping had thousands of dirty pages. Its mount was then gone.

**Cause.** The sentinel cannot drop so many pages without the daemon, and so kills that before the other mounts go on. Only `--restart` left a bequest.

**Fix.** `--rejoin` leaves one too, which is void unless the sentinel itself has killed the daemon. Where no daemon can be replaced, it mounts as before.

**Not taken.** To have `--rejoin` imply `--restart` is shorter. But `SIGKILL` is how scripts end such a mount and free its locks, as the checker and several cases do, and they would each have met an heir.

**Cost.** Such a daemon now records its state as it goes. With `--restart` that took [14 to 31% more processor time](../replacing-a-daemon.md#what-it-costs) over small files. It was not measured again.

**Tests.** `pause-beside-dirty-pages-needs-an-operator`. `kill-restarts-a-daemon-that-only-rejoins` guards against the other choice.
