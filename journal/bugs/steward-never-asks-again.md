# After one outage of the fast log, a steward never asked for a successor again

**Found by** the first hunt, at ae38934.

**How it showed.** The log was down for everybody for ten seconds. Later the steward alone lost it, and another mount died. A healthy mount waited 40 s for the dead one's files, and got `EIO`.

**Cause.** Each mount was nominated once for as long as its link lasted. During the first outage none could accept.

**Fix.** Nominations and their answers are forgotten as soon as no successor is wanted. A steward that must give way also asks again every 3.2 s,
since the log may come back for the others and not for itself.

**Cost.** One request from each mount every 3.2 s while the steward cannot reach the log.

**Test.** `steward-never-asks-again`.

**Attacked.** In the simulator, the steward had no route to the log through three outages in quick succession, and another mount then died. In 150 runs the third mount was served within 3.7 s.
