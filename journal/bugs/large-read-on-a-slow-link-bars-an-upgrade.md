# A long `read` barred an upgrade

**Found by** a tester of the fixes to losses and heirs.

**How it showed.** A program reads a file of 120 MiB in one call, over a link of 40 Mbit/s. `tarn upgrade` tries for 15 s and is refused, although the mount has nothing to save.

**Cause.** Since `read-across-an-upgrade-mixes-two-commits`, a drain waited for whole calls, within a pause of 450 ms.

**Fix.** After eight attempts a drain leaves such calls to the heir. At first that read the earlier pieces again if the file had changed, as it still does after a kill. That [cut a call short](upgrade-cuts-a-slow-read-short.md), so it now gets the layout.

**Cost.** None.

**Test.** `large-read-on-a-slow-link-bars-an-upgrade` and `slow-read-across-an-upgrade-shows-one-commit`.
