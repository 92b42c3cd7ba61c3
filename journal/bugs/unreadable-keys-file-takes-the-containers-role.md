# An unreadable file of keys led to the container's role

**Found by** a tester of the fixes to the guards.

**How it showed.** The file of keys that the settings name is missing, or its user may not read it. A command silently signs with the container's role instead.

**Cause.** The library takes such a file for an empty one, so the settings seemed to name no source.

**Fix.** Before any source outside the profile is asked, each of the two files must be readable, if it exists or a variable names it.

**Cost.** None.

**Test.** `unreadable-keys-file-takes-the-containers-role`.
