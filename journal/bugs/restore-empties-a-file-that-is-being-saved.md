# A restore emptied a file that was being saved

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** After `tarn restore` of one path, other mounts found a different file empty, which a program had opened with `O_TRUNC`.

**Cause.** The export called `syncfs`, which saves every open file of a mount that has a loop device.

**Fix.** In a volume it only syncs the directory, which saves every file that it has closed.

**Cost.** Two reads of the mount table for each export.

**Tests.** `restore-empties-a-file-that-is-being-saved`.
