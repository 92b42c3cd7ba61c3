# `tarn fsck` called a volume damaged that had only lost its hint

**Found by** a tester of the operator's tools.

**How it showed.** A hint was deleted from the store. `tarn fsck` then failed on the volume and on its forks, though every file could be read, and `tarn gc` changed nothing.

**Cause.** The check expected the hint as it does any other object that the head names.

**Fix.** A hint that is missing or cut short gets a warning. The next pause after a resume that has read enough replaces it.

**Cost.** None.

**Test.** `lost-hint-is-called-damage`.

**Attacked.** The case fails on 0c457dc2 and holds at 36ff6e0c. With a hint that was deleted, cut short, lengthened or zeroed, `fsck --data`, `fork`, `gc`, `export` and `destroy` succeeded, and mounts of the volume and its fork read right.
