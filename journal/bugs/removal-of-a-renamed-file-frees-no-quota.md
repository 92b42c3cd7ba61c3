# Removing a file that another mount had renamed freed no room for the others

**Found by** a tester of the promises.

**How it showed.** Long after all work had ended, `df` showed more than the files held, and differed between mounts. With one mount's `mv log log.1` and another's `rm log.1`,
a write to the empty volume gave `EDQUOT`. The room was still taken after 12 s, and free after 42 s. A hard link that another mount had removed did the same.

**Cause.** A nameless file counts until the remover's kernel forgets it (`Nodes::note_unlinked`), and that kernel still has the old name. `outlast_removals` has it let go, but only for a `statfs` or a refused
write on the same mount. So a test that runs `df` on every mount hides this.

**Fix.** Every 200 ms, a mount asks its kernel to let go of the nameless files that still count and are not open (`evict_removed`). That also covers one that is closed long after its removal.

**Cost.** Under a quota, a mount wakes that often for as long as it holds a removed file.

**Test.** `removal-of-a-renamed-file-frees-no-quota`.

**Attacked.** The room came back after a move of the directory, a second link, or a rename over the file. A new file at the old name, and a bind mount on it, were left alone. A file that was open or held with `O_PATH` counted and stayed readable until its close. Holding 500 in that way took 3% of a core.
