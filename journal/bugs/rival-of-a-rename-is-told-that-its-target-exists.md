# The rival of a rename is told that its target exists

**Found by** a tester of the core, whose judge looked for a valid order of racing calls.

**How it showed.** Two mounts made one rename with `RENAME_NOREPLACE`. In a third of 600 races the loser got `EEXIST`, though the two names never existed together. So both mounts' `mv -n` exited with 0.

**Cause.** The kernel looks up the source and then the target, and refuses by itself if it finds both. The winner's rename came between. The decoy that mends a plain rename only helps if the kernel goes on to send it.

**Fix.** When a thread finds a file again under a new name, the daemon reads its call's two paths. If they end in the old name and the new one, it says that the target is absent, and the rename's own transaction decides.

**Still open.** That built fix leaves two cases, with 205 and 290 wrong answers in 600.
If both paths end alike, the lookup may be of the next call's source, and to hide that would be a new wrong answer. `ESTALE` has the same fault, since the kernel's second try looks like its first.
And to hide a directory would make the kernel drop its name, with whatever is mounted below it. These were rejected by reasoning. A daemon that may not trace its callers mends none.

**Tests.** `rival-of-a-rename-is-told-that-its-target-exists`. `rival-of-a-move-is-told-that-its-target-exists` and `rival-of-a-directorys-rename-is-told-that-its-target-exists` are expected to fail.
