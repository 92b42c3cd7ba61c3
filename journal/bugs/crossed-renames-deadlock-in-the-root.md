# Two mounts' renames in the root waited for each other

**Found by** CI, in which `like-ext4-untraced` failed. It then failed 6 of 35 runs by hand.

**How it showed.** With no fault, renames and syncs gave `EIO` after 40 s. Other files' writers lost their tokens after 5 s, so that unconfirmed writes were reordered or reported lost. It took daemons that could not inspect their callers.

**Cause.** Before it commits such a caller's write, a daemon takes the kernel's lock on the file. It reached the file only by a made-up name in the root, since "nobody who holds the root's lock waits for that".
That stopped being true when [a rename began to recall the token](../no-success-on-a-loss.md#other-mounts-writes): each mount's rename held its root, and waited for the other's commit. Every stack dump of a stall showed renames waiting on two or more mounts.

**Fix.** The lock is reached as for every other call of the daemon's own: by the file's number, which takes no lock. A daemon without that right also tries the file's cached name and its writer's descriptor, if the made-up name has not led there in 20 ms.

**Cost.** Not measured apart.

**Test.** `crossed-renames-deadlock-in-the-root` fails every time without the fix, for both kinds of daemon.

**A wrong start.** The case first used `ordinary_rights.py`, whose daemon finds the right on its first thread and so keeps no names. It now drops the capability.

**Attacked.** A tester crossed 180 pairs of calls, under four sets of rights. It found [a lock that the waiting call holds itself](crossed-replacements-deadlock.md), [two daemons that lacked the other ways](crossed-renames-of-moved-files-deadlock.md), and [an event that the fix had caused](commit-shows-a-watcher-an-open-of-the-root.md).
`like-ext4-untraced` then held 23 times of 23.

**Changed test.** `a_daemon_can_be_killed_while_it_waits_for_a_call_of_its_own` needs a call that is stuck in the lookup of the made-up name. Its daemon now lacks the right to open by number, and so makes that call as before. A tester replayed both scenes, and found it as strict.
