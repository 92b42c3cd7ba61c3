# A long outage lost the stores of a mapping whose descriptor had been closed

**Found by** asking what else in the background [is tried only once](outage-leaves-a-log-uncommitted.md).

**How it showed.** A program mapped a file, closed it, stored to the mapping, and unmapped it as an outage of 46 s began. Its stores were lost, with no crash and no error.

**Cause.** The release of the handle commits such stores. It gave up after 40 s like a program's call, and threw them away.

**Fix.** It keeps the handle until the outage is over, and commits then. Writes that a failed close has reported are still thrown away.

**Cost.** The stores stay in memory for that long.

**Test.** `outage-loses-stores-at-the-last-unmapping`.

**Attacked.** The stores to nine files survived an outage of 98 s, in which other calls on them kept their 40 s. They survived a `tarn umount` during the outage, and the next holder of the mapping's `flock` saw them. After a cut, they did not replace another mount's later rewrite.
