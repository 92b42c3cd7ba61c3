# `make` misses a new file that `tar` saw empty

**Found by** a tester of the clients and connectors.

**How it showed.** A job had written a new file and not yet closed it, when `make` on another mount archived it. After the close `make` called the archive up to date, though it had the file as empty.

**Cause.** `blank.rs` lets a new file keep the time of its last write unless it has been opened or read, on the ground that nothing is built from a `stat`. But `tar` does not open a file of size 0.

**Fix.** The time of the last write is kept [for git's sake](git-rebase-stops-when-another-mount-looks.md), which records it before the close. So it is now kept only if the writer's mount has shown it since that write.

**Cost.** More new files are dated from their commit.

**Still open** if the writer's mount has. `tar` and `git status` both do no more than `stat` the file, and the one needs the time to move where the other needs it to stay.

**Test.** `make-misses-a-new-file-that-tar-saw-empty`, and `make-misses-a-new-file-that-its-writer-looked-at`, which is expected to fail.

**Attacked.** `make` built again for new and old files that were opened in four modes, or had `futimens`, `fchmod`, or `fstat` and another write before the close. Twelve rebases went through beside a loop of `git status` and `ls -l` on another mount.
