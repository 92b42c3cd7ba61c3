# The checker took a second descriptor's `EIO` for a false error

**Found by** the checker's `replacements`, in CI. An `msync` gave `EIO` 2.4 s after every daemon had been killed, though an `fsync` of that file had reported the loss 0.3 s before.

**Cause.** The first guess was that the kernel had given one error by itself, for a refused write-back. But the daemon answers those with success. The workload keeps a mapping and its descriptor from one update to the next, and opens a new one for its other updates.
A loss fails one `fsync` through each descriptor that was open on the file, as on a disk and as the manual says. So the new descriptor heard first, and the old one then heard too. The judge allowed one error for each file.
CI had kept no history, so that its run went this way is inferred. The case gives the same two errors every time.

**Fix.** The judge was wrong. Dropping the second error would hide a loss from a program that has its own descriptor, so the filesystem is unchanged.
The judge now allows the first `msync` since a kill through a mapping from before it, if that kill caught a call on the same file and mount. It still refuses a second one.

**Test.** `each-old-descriptor-hears-of-a-loss-once`, and the judge's `a_descriptor_from_before_a_loss_hears_of_it_once`.
