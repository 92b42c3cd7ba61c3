# Slow renames left a moved directory's lock behind

**Found by** a tester who was checking the promises, and first recorded in 3afb4233.

**How it showed.** A program swapped a link on a slow store. Another mount moved an unrelated directory, and its `flock` then had two holders.

**Cause.** [Such a swap waits for the store](make-misses-old-times-put-in-place.md), and holds its parents' locks and the kernel's one rename lock meanwhile. [The move](dot-dot-is-old-parent.md) can only try to take those.
After 2 s, or as soon as a call was queued for the new parent, the lookup made do with a stand-in.

**Fix.** A rename stops waiting for the store once a lookup is waiting for a move that needs one of its locks (`fuse/src/namespace/changes.rs`). Its change is on its way to the store by then.
If its thread can be seen, that thread's next call then waits at its first step until no lookup is waiting, or a series of renames would leave the move no gap. The rename of a lock file waits as it always did.

**Tried first.** Holding back the thread's next call, by itself, mended a series of swaps, but not one that took over 2 s. A longer wait in the lookup cannot do: it holds the new parent's lock, so any change there
queues behind it, and keeps the daemon's own lookup out. `slow-rename-beside-a-create-leaves-a-lock-behind` has such a change.

**Cost.** That next call waits for some milliseconds, and 2 s at most. A rename that has given way is as all of them were before they waited: if the mount then stalls, and another builds from the old source, `make` misses it
([since narrowed](make-misses-old-times-put-in-place.md)). That takes a move, a swap and a stall together, where the lock was lost by the first two alone.

**Left open then, and [mended since](busy-parent-leaves-a-lock-behind.md).** Callers that cannot be seen cannot be held back, so three that rename without a pause still leave the move no gap, as they did before renames waited (`unseen-renames-leave-a-lock-behind`).

**Test.** `slow-rename-leaves-a-lock-behind`, `stalled-rename-leaves-a-lock-behind` and `slow-rename-beside-a-create-leaves-a-lock-behind`.

**Attacked.** The first fix was tried with a swap in the old parent and a `mkdir` in the new one, which gave two holders, and was replaced.
The present fix met unceasing swaps of links in the old parent, between two other directories, and both, with requests of 0.1 to 0.4 s. None of 36 locks was left behind, no call failed, and every link was stored.
With unceasing swaps in the *new* parent all 12 were left behind, as at 71999aae (`busy-parent-leaves-a-lock-behind`).
