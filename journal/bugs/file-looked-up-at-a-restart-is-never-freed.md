# A file that was looked up as a daemon was killed was never freed

**Found by** a developer, who tried [the same scene as for an upgrade](file-looked-up-at-an-upgrade-is-never-freed.md) with 100 kills.

**How it showed.** An empty volume gave `EDQUOT`, even after `tarn gc`.

**Cause.** A kill has no drain, so a lookup can be counted by both daemons, and a FORGET by neither. The node then outlasts the kernel's inode.

**Fix.** When a removed file seems to be held only by an inherited node, the kernel is asked whether it has that inode. If not, and no reply has named the file meanwhile, the node is forgotten. Recording each lookup with its request would not have covered a lost FORGET.

**Cost.** One notification each time that such a file is found to be held.

**What is left.** The count of a file that keeps its name stays too high, which may keep its mount from falling asleep.

**Test.** `file-looked-up-at-a-restart-is-never-freed`.
