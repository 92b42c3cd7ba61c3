# A long `read` barred an upgrade

**Found by** a tester of the fixes to losses and heirs.

**How it showed.** A program reads a file of 120 MiB in one call, over a link of 40 Mbit/s. `tarn upgrade` tries for 15 s and is refused, although the mount has nothing to save.

**Cause.** Since `read-across-an-upgrade-mixes-two-commits`, a drain waited for whole calls, within a pause of 450 ms.

**Fix.** After eight attempts a drain leaves such calls to the heir. If the file has had a commit since the call began, the heir reads the earlier pieces again, into the caller's buffers, as a daemon does when a compaction has taken a layout's bytes. So it does after a kill. A drain still waits for a call whose file no longer reaches as far as it has got.

**Cost.** If the file shrinks below that point during the pause itself, the call returns the start of the commit that it began with, as a short count. Leaving the whole layout to the heir would end that, and was not tried.

**Test.** `large-read-on-a-slow-link-bars-an-upgrade` and `slow-read-across-an-upgrade-shows-one-commit`.
