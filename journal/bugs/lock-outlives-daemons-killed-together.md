# A lock outlives daemons that were killed together

**How it showed.** After a kill of every mount, the checker waited for up to 46 s for a lock, though all had been mounted again.

**Cause.** No sentinel had anybody to tell. The first newcomer could see which mounts had died on its own machine, but later newcomers kept that to themselves.

**Fix.** Each newcomer tells the steward which listed members are missing from its machine. Two machines may advertise one host, so the steward believes that only if it has itself
found that port closed, and had to take the volume over as a newcomer. It ends the locks, and not the wait for the read lease, since the sentinel may still be dropping pages.
