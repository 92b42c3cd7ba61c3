# An upgrade let a rename publish an emptied file

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** After `tarn upgrade` of the mount that had a loss, another mount's rename replaces a saved file with the emptied one. The first mount is awake throughout.

**Cause.** An heir inherited its mount's own record of losses, but not the register's.

**Fix.** The estate has the losses that the mount has registered or heard of, with their versions.

**Cost.** An entry in the estate for each such loss.

**Test.** `upgrade-lets-a-rename-publish-an-emptied-file`.
