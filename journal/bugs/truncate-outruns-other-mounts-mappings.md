# `truncate` returned before other mounts' kernels knew the size

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in 6de35ef6.

**How it showed.** One mount extended a file with `truncate`. A mapping on another then got `SIGBUS` within the new size, and `sendfile` stopped at the old end.

**Cause.** A truncation by name is a commit of its own, and no close follows it. It did not wait for the other mounts to tell their kernels.

**Fix.** It waits for them, as a `chown` does. During a truncation the kernel takes no size for the file, and writes none of its pages back, so this mount cannot
heed another's commit to that file meanwhile. The two would wait for each other, and so the truncation stops waiting if its own kernel has to be told of one.

**Cost.** One round of the steward for each `truncate`, if there are other mounts. `ftruncate` and `O_TRUNC` are unchanged.

**Test.** `truncate-outruns-other-mounts-mappings`.

**Attacked.** Beside a paused or cut-off reader or steward, a `truncate` took 1.6 s, and through a cut or an outage of its own it waited. In a long outage it [failed after making its change](outage-fails-a-truncation-that-it-has-made.md), which is mended.
