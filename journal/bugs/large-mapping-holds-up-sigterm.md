# Stores to a large mapping kept a daemon from stopping in an outage

**How it showed.** A program had 70 MiB mapped, and was storing to 40 of its pages when the store went down. Minutes after SIGTERM the daemon was still there.

**Cause.** A daemon that is stopping has the kernel write pages back, which it does one by one. Each whose twin was only a hash waited 40 s to read its file.

**Fix.** While the daemon is stopping, write-backs share [one deadline](calls-wait-beyond-40-s.md). A hashed page that has not seen its file by then is refused, since it could replace another mount's bytes.

**Cost.** Those stores are lost, as a stopping daemon's other unsaved changes are in an outage.

**What is left.** It now mostly ends within 80 s, but one run took over 105 s. Each fault probably still waits out a deadline of its own.

**Test.** `large-mapping-holds-up-sigterm` is expected to fail, now and then.
