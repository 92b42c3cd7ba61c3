# A renamed program is called deleted (open)

**Found by** a tester of real programs.

**How it shows.** After another mount renames a running program or an open file, `/proc` gives its old path with `(deleted)`, for good.

**Cause.** A lookup moves only a directory's name (`d_splice_alias`). A file gets a second one, and the first is dropped when it is next looked up. Only a rename on this mount moves a file's name, and it cannot find one that has been dropped.

**No daemon can keep that path true.** This is from the kernel's source, and [a second reader has checked it](../attacks/names-callers-and-signals.md#the-proof-about-proc).

1. `d_path` (`fs/d_path.c`) builds the link from the dentry's name and parents, and adds the suffix if `d_unlinked`. Its only hook is `d_dname`, which `fuse_dentry_operations` (`fs/fuse/dir.c`) lacks. So no request is sent, and the daemon can neither delay the answer nor refuse it.
2. Only `__d_move` (`fs/dcache.c`) renames a dentry. `d_splice_alias` calls it for a directory alone, and gives a file a second dentry. So for a file it takes a `rename` on this mount, which needs both parents' locks and a running daemon.
3. So the other mount's rename would have to wait for that call on every mount that holds the file. One that is paused, cut off or gone may never make it, and the others cannot tell which. A rename that goes ahead leaves the old path showing (`paused-mount-shows-a-renamed-programs-old-path`).
4. Nor can the suffix always be avoided afterwards. `fuse_dentry_revalidate` keeps a dentry only for a reply with the same node, which would be false, or for `ENOMEM` or `EINTR`, which fail the call. Anything else has it dropped, and by 2 no rename finds it again.
   The daemon cannot make its rename first if the caller holds the parent's lock, as a `mkdir`, `link` or `rename` onto the old name does. A lookup of the new name holds that lock too, and its second dentry would be dropped by the daemon's rename.

**What this does not prove.** `renamed-program-is-called-deleted` has no fault, and uses neither name for two seconds. A replay of the rename could pass it, and would still leave the old path for 0.7 s, and the suffix whenever a program was quicker.
A file does not know its names, so every mount with an open file would have to follow all other mounts' changes, as one with a watch does at about 0.6 cores on a busy volume. That was not built.
To replay only once a program has looked the new name up would cost nothing meanwhile, but comes too late for this case, by reasoning. Its next lookup is of the old name. Any true answer to that drops the dentry, even one that a replay has moved while the lookup waited.
So the replay would have to end before the parent's GETATTR is answered, as for a directory's cached names.

**Tests.** `renamed-program-is-called-deleted` and `paused-mount-shows-a-renamed-programs-old-path`.
