# A recall let unseen bytes become set-uid

**Found by** a tester of the fixes, after 56606af9.

**How it showed.** Root read a user's program, renamed it, and gave it `chown root` and `chmod u+s`. It then had other bytes, which the user had written on another mount.

**Cause.** [The recall](../no-success-on-a-loss.md#other-mounts-writes) brought this bug. Only a grant noted that it had brought unseen bytes, and anybody's open ended that note.

**Fix.** A rename, a link and an `fsync` note it too, and only root's open ends it.

**Cost.** After such a recall, an owner who is not root must wait for 30 s to set those bits.

**Tests.** `recall-lets-unseen-bytes-become-set-uid`.
