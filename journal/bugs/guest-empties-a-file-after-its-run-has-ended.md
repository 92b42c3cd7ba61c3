# A guest emptied a file after its run had ended

**Found by** an independent hunt through e47d27c6.

**How it showed.** Both commands gave 125, and a file that the guest saved again and again was empty.

**Cause.** A guest counted as ended only through the first command's run, which the daemon forgot before the guest was killed.

**Fix.** Whatever ends a run in the daemon ends its guests' runs at that moment, and so does its release ([the design](../fate-of-a-run.md)).

**Test.** `guest-empties-a-file-after-its-run-has-ended`.
