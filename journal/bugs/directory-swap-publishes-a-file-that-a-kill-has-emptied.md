# A swap of directories published a file that a kill had emptied

**Found by** an independent hunt through e47d27c6. A script filled a new directory, swapped it for the old one, synced both and removed the old. It exited with 0 across a kill under `--restart`, and the only copy was empty.

**Cause.** A loss refused only the rename of its own file over another.

**Fix.** [The whole mount stops](../stopping-after-lost-writes.md), so the script's next change fails.

**Test.** `directory-swap-publishes-a-file-that-a-kill-has-emptied`.
