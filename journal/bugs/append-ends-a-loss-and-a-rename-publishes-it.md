# An append ended a loss, and a rename published the file

**Found by** an independent hunt through e47d27c6. A daemon with `--restart` was killed during `job > draft && echo end >> draft && mv draft file`. Every command succeeded, and the saved file held only the last line.

**Cause.** Any commit ends a file's loss, so that a job can be run again. Nothing told a new job from the rest of the old one.

**Fix.** [The whole mount stops](../stopping-after-lost-writes.md), so the script's next change fails.

**Test.** `append-ends-a-loss-and-a-rename-publishes-it`.
