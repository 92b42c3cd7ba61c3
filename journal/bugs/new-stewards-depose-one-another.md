# New stewards deposed one another

**Found by** [a check of 256 mounts](../ten-times-the-fleet.md#256-mounts-of-a-million-files).

**How it showed.** Sixteen stewards began in 31 s, about 1.6 s apart, and calls took up to 40 s.

**Cause.** A new steward had no longer than any other to renew the head. If a recovery holds it up for longer, it holds up each successor too, and nothing ended that round.
The simulator shows this with stewards that stall for 3 s as they take office. We have not shown what held up the 256.

**Fix.** A mount gives a steward that has yet to welcome it 25 ms more for each member beyond 32, and 1.6 s more for each term beyond two that has welcomed it in none (`recovery_allowance` in `timing.rs`).
A successor that stands aside does so for as much longer. A steward whose port is closed gets nothing more.

**Cost.** If a new steward of 256 mounts vanishes, it is replaced 5.6 s later. The most is 8.4 s.

**Test.** `a_recovery_that_holds_up_every_new_steward_is_given_its_time`. The check of 256 mounts has not been repeated.
