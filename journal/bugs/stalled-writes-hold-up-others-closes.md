# One user's stalled writes held up everybody's closes

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in fb9a38bd.

**How it showed.** A user stalled 550 `writev` calls on a buffer that could not be read, and closed each file meanwhile. Another user's close of another file then waited for as long as they did.

**Cause.** Each such close takes a thread that waits for the file's lock, and all users shared the 512 of those. Shares by the user that `/proc` shows
would leave the callers of a daemon in another pid namespace with one share between them.

**Fix.** The writes of one user can keep 128 of them. The user is the one that the kernel names in the WRITE, so that holds in a container too.

**Cost.** A user's 129th such close waits for one of the others. Somebody with four user ids can still take all the threads.

**Test.** `stalled-writes-hold-up-others-closes`.

**Attacked.** Somebody who did not write the fix held up another user's close in two ways, under a daemon in a container: with [six ids](many-user-ids-hold-up-other-users.md), and with one id's
stalled writes to [files that another mount had resized](stalled-listing-and-new-owner-hold-up-other-users.md). Both are fixed.
