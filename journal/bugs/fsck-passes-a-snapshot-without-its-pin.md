# fsck passed a snapshot without its pin

**Found by** a tester of the operator's tools.

**How it showed.** fsck called a volume sound though a snapshot's pin had gone or its head was damaged. Without the pin, gc then ruined that snapshot.

**Cause.** It checked only that each name led to some head.

**Fix.** It reads each snapshot's head and pin.

**Cost.** Three GETs for each snapshot.

**Test.** `fsck-passes-a-snapshot-without-its-pin`.
