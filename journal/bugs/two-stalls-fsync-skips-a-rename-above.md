# After two stalls, an fsync succeeded without a rename above its file

**Found by** a tester of the core.

**How it showed.** The steward renamed `draft` to `final`, and died. Another mount had made `final/inner/file`, and stalled for 2 s. Its fsync and close then succeeded, and the file was at `draft/inner/file`.

**Cause.** A suspended mount drops the batches that it carries, and raised doubts only about the inodes that it has open (`mount/doubts.rs`). The redo's premises cover only the file's own directory. So `Mount::settle_paths`
found nothing to wait for, and nothing said that the path had been lost.

**Fix.** A mount notes which carried batches move a directory or name a symbolic link, and whether any operation has since looked at that inode (`NewPath` in `mount/outbox.rs`).
If it drops such a batch, it doubts the *path* of each open inode that it has opened since it took the batch, or to which an unsaved change of its own gives a name. An fsync or a writer's close waits until that doubt is decided, and fails if
the name is lost. The bytes are still committed.

**Cost.** A file does not know its path, so one that was opened elsewhere in that moment waits too, for up to 30 s, and fails if the name is lost. Doubting every open file would have been simpler, and would
have failed a long-running database for good.

**Test.** `two-stalls-fsync-skips-a-rename-above`, `stall-amid-an-fsync-skips-a-link-in-its-path` and `lost-rename-spares-other-files-and-the-bytes`. If the writer does not stall, the path is saved.

**Still open.** A file that is opened after the suspension is not in doubt, though it may have been reached from a working directory below the lost name (`two-stalls-fsync-skips-a-rename-above-a-working-directory`).
The daemon is not told where a walk began. Doubting all later opens would hold up every close on the mount for 30 s, and then fail them for good.
A prototype of that made the case hold, and a new file in the root then got `EIO` after 30 s. Doubting only the files below the moved directory was not tried. It would still fail programs that had entered before the move,
or by the old name afterwards, since they send the same requests.

**Attacked.** With a directory that is moved twice, one that is moved into a new one, a chain of links, a hard link to a link, and a directory's fsync. All hold, and failed before. The fix brought two bugs, both since fixed: [a long-running database could still fail for good](lost-link-fails-an-older-descriptor-for-good.md), and [the doubts could take over 1 GiB](cut-multiplies-open-files-by-new-links.md).
