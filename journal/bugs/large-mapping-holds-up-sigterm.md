# Stores to a large mapping kept a daemon from stopping in an outage

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in e8c2aec4.

**How it showed.** A program had 70 MiB mapped, and was storing to 40 of its pages when the store went down. Minutes after SIGTERM the daemon was still there.

**Cause.** A daemon that is stopping has the kernel write pages back, which it does one by one. Each whose twin was only a hash waited 40 s to read its file.
Dropping pages also waits for those that a fault has locked. The kernel asks for such a page several times, and each request had 40 s of its own.

**Fix.** While the daemon is stopping, write-backs and requests for pages share [one deadline](calls-wait-beyond-40-s.md). A hashed page that has not seen its file by then is refused, since it could replace another mount's bytes.

**Cost.** Those stores are lost, as a stopping daemon's other unsaved changes are in an outage. Their program gets its `SIGBUS` a little before the daemon ends.

**Test.** `large-mapping-holds-up-sigterm`.

**Attacked.** With only the write-backs sharing a deadline, the daemon outlived 105 s in 6 runs of 11. With the requests for pages too, it ended after about 40 s in all of 23.
