# A first process's output was lost or not held

**Found by** a tester of the clients.

**How it showed.** With tarn run as a container's first process, lines for /proc/1/fd/1 vanish, and those for /proc/1/fd/2 tell of a close that a crash loses.

**Cause.** The front kept /dev/null for its standard output, and the caller's own standard error.

**Fix.** The stand-ins are made before the keeper is. As a container's first process, the front has them under 1 and 2 until the command ends.

**Cost.** None.

**Test.** `first-processes-output-is-lost-or-not-held`.
