# A mount could be suspended for a recall that was never sent

**Found by** the first hunt, at ae38934.

**How it showed.** Found by reading. A mount that joins keeps its leases, and its welcome is put off while the log's tail is too long for one message.

**Cause.** Nothing is sent to a mount before its welcome. A recall in that time was dropped, but the steward still waited for its answer, and suspended the mount after 1.5 s.

**Fix.** Such a mount is not held to a recall. Whatever is still in another's way when it is welcomed is recalled then.

**Cost.** Whoever needs those keys waits for the checkpoint that lets the welcome go.

**Test.** `a_mount_whose_welcome_is_put_off_is_asked_for_its_leases_afterwards`.

**Attacked.** In a trial build of the simulator, every welcome with a tail of over 1,500 bytes was put off. In 1,000 seeds no unharmed mount was suspended, and no answer was wrong.
In one, a newcomer failed to mount during a storm of writes to the store, which was not traced. So short a tail does not bring a checkpoint forward, as a real one does.
