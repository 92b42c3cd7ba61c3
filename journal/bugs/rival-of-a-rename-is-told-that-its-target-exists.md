# The rival of a rename is told that its target exists

**Found by** a tester of the core, whose judge looked for a valid order of racing calls.

**How it showed.** Two mounts made one rename with `RENAME_NOREPLACE`. In a third of 600 races the loser got `EEXIST`, though the two names never existed together. So both mounts' `mv -n` exited with 0.

**Cause.** The kernel looks up the source and then the target, and refuses by itself if it finds both. The winner's rename came between. The decoy that mends a plain rename only helps if the kernel goes on to send it.

**Fix.** When a thread finds a file again under a new name, the daemon reads its call's two paths. If they end in the old name and the new one, it says that the target is absent, and the rename's own transaction decides.

**That left two cases**, with 124 and 142 wrong answers in 600: a move that keeps its name, and a directory. We had believed that with both paths alike the lookup may be of the next call's source.
But every call checks its parents before it looks a name up, and each check is a GETATTR. So two lookups with none in between are one rename's. Only an heir cannot know that, and it refuses with `ESTALE`.

**The second fix** (`fuse/src/namespace/rename_race.rs`). Such a second lookup hides its target if that is the source's inode, or is new to the kernel while the source has gone. So no name is dropped that was true when the call began.
A directory's name may be cached, and then its rename makes only one lookup, which could as well be a step of a path. If that finds a moved directory under the target's last name, the call gets `ESTALE`, once. Its second try looks up every name.

**Cost.** A rename onto an existing name reads the source's entry once more. A valid `mv` of a directory that another mount has just moved can spend its one restart. A daemon that may not trace its callers does not mend directories.

**Tests.** `rival-of-a-rename-is-told-that-its-target-exists`, and the same of `a-move`, `a-directorys-rename` and `a-directorys-move`.
