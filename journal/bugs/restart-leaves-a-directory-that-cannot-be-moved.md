# A restart leaves a directory that cannot be moved (open)

**Found by** a tester of the core.

**How it shows.** A daemon with `--restart` is killed as it ends a directory's rename, which gives `EIO` and has taken effect. Moving that directory to another parent then gives `ESTALE`, until a program looks it up.

**Cause,** by reading. The heir has the node at its new place, and the kernel at its old one, from which it cannot move it under the lock that a rename between directories holds.

**Fix.** None was built, for lack of time. An heir that fails a rename could doubt the places of the nodes under both names.

**Test.** `restart-leaves-a-directory-that-cannot-be-moved`.
