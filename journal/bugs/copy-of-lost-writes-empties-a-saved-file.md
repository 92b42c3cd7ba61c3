# A copy of lost writes emptied a saved file

**Found by** an independent hunt through e47d27c6. A daemon with `--restart` was killed during `job > draft && cp draft file`. Every command succeeded, and the saved file was empty.

**Cause.** Only programs that had started before the writer's close were refused the file, and `cp` had not.

**Fix.** [The whole mount stops](../stopping-after-lost-writes.md), so the script's next change fails.

**Test.** `copy-of-lost-writes-empties-a-saved-file`.
