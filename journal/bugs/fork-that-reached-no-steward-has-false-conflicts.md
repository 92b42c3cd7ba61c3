# Fork that reached no steward has false conflicts

**Found by** an independent hunt through e47d27c6.

**How it showed.** A file of the parent's last seconds was a conflict, though one side had only touched it. `--theirs` then overwrote the other's edit.

**Cause.** Its chunks were only in the parent's lanes, which no pin keeps, so nothing could be compared with the fork's start.

**Fix.** The fork stores digests of such files beside its start, for up to 64 MiB of them, the smallest first.

**Test.** `fork-that-reached-no-steward-has-false-conflicts`.
