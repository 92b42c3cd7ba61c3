# An fsync on a healthy mount failed beside a stalled mapper

**Found by** CI, in `contested-files-outlast-faults`.

**How it showed.** One mount was cut off for 8 s with a file mapped. An `fsync` of that file on another gave `EIO` after as long.

**Cause.** The `fsync` asks every mount that has a mark. It waits for a suspended one, and gives one that is at work 5 s. But a healthy mapper's write-back waits for the suspended mapper too, and so could not answer in time.
A variant of that case with only mapped files and long cuts failed in 9 runs of 12.

**Wrong guesses.** We first took it for the documented report of another mount's loss to a descriptor that has written nothing, and so for a fault of the judge. The variant's failing calls had all written. Next we suspected that the cut-off mount had deposed the steward.

**Fix.** The 5 s do not run while the call is waiting for a suspended mount. The variant then held in 6 runs of 6.

**Cost.** Two renames that wait for each other are parted only once such a mount is back or gone.
