# A `link` into the root directory stalled for 9 s

**Found by** the first hunt, at ae38934.

**How it showed.** With `fs.protected_hardlinks`, a link into the root took 8 to 10 s if another mount had changed the file's size, and the
root was locked meanwhile.

**Cause.** `link` holds the new parent's lock while it asks for the file's attributes. That reply waited for a call of the daemon's own,
which reached the file by a lookup in the root, and so waited for that lock.

**Fix.** The daemon opens files by their node id, as it did directories, which takes no lock. That needs `CAP_DAC_READ_SEARCH`, so a daemon
without root still makes the lookup, and [has another way round](unprivileged-link-in-root-stalls.md).

**Cost.** None.

**Test.** `link-in-root-deadlock`.

**Attacked.** Links by name, by descriptor and by another user, and renames into the root, followed another mount's change of size, mode or owner,
also under a daemon in another pid namespace. None stalled.
