# A write that could not look at its file replaced appends that followed a truncation

**Found by** a tester who read `Baseline::unseen`.

**How it showed.** A mount that was cut off, and had never fetched that part of the index, took a write in the middle of a file. Another mount then emptied the file and appended a record. The first one's close put its bytes into that record, with no error.

**Cause.** Such a write kept only the largest size that it knew of, and its commit looked for appends beyond that. A truncation lets them land before it, but with no version there was no sign of one.

**Fix.** An open file remembers the last size that it saw together with its version. If the file has been truncated since, the commit searches the written ranges too.

**Cost.** After another mount's truncation, such a commit fails for any append in its way that cannot move, even one that came before the write.

**Test.** `blind-write-replaces-appends-after-a-truncation`.

**Attacked.** The case fails on 0c457dc2 and holds now. A reading of the change found nothing more to try.
