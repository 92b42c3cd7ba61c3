# A `read` across an upgrade mixed two commits

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** It began with one commit's bytes and ended with another's.

**Cause.** Only the daemon's memory had the layout that the call's first piece had been read from.

**Fix.** A drain waits for the rest of a `read` as for that of a `write`. For a kill, the estate has the version that the call began with. If the file has had a commit since, the heir fails the next piece, and the call returns what it has.

**Cost.** Large reads are held back during an upgrade's pause. An upgrade is refused if they leave no such pause for 15 s.

**Test.** `read-across-an-upgrade-mixes-two-commits` and `read-across-a-restart-mixes-two-commits`.
