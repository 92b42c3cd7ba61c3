# Two renames published a file that a kill had emptied

**Found by** an independent hunt through e47d27c6. A script moved the saved file aside, moved its draft to that name and removed the old one. It exited with 0 across a kill under `--restart`, and the only copy was empty.

**Cause.** A loss did not refuse a rename to a free name.

**Fix.** [The whole mount stops](../stopping-after-lost-writes.md), so the script's next change fails.

**Test.** `two-renames-publish-a-file-that-a-kill-has-emptied`.
