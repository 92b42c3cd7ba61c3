# A watch missed `DELETE_SELF` when two mounts removed a file's last two names

**Found by** a tester of the fix for [`link-fails-as-an-unlink-returns`](link-fails-as-an-unlink-returns.md).

**How it showed.** With the watching mount's `unlink` short of processor time, about one file in 200 raised no `DELETE_SELF`, even seconds later. It is the same on 0c457dc2. None did when the two calls took turns.

**Cause.** In all 11 losses that we traced, the other mount's removal came first, and the watching mount's returned 20 to 280 ms later. The rest is by reading. That kernel looked its name up while there were two, and so counts one as left.
The replay of the other removal finds the file alive (`is_dead` in `replay/follow.rs`), and a mount's own changes are not replayed.

**Test.** `racing-unlinks-raise-no-delete-self`, which is expected to fail. It is a race, and can hold.
