# An upgrade gave a moved directory's lock two holders

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** A waiter that had been left behind at the directory's old place got the lock while another program held it.

**Cause.** The daemon itself holds the lock of a directory's second node, and the kernel freed that as the daemon ended.

**Fix.** An upgrade waits until there is no such guard, and is refused after 15 s.

**Cost.** That refusal.

**Test.** `upgrade-gives-a-moved-directorys-lock-two-holders`.
