# The daemon's own calls removed a file's capabilities

**Found by** the first hunt, at ae38934.

**How it showed.** `cp -a` of a program such as `ping` lost its capabilities under a daemon in another pid namespace. So did any file that
was closed by another thread than its writer.

**Cause.** The daemon takes a file's lock with a `chown(-1, -1)`, before which the kernel removes `security.capability`. The daemon ignored
its own SETATTR, but carried out the REMOVEXATTR.

**Fix.** The daemon's own threads are told that a file has no extended attributes, and can remove none.

**Cost.** None.

**Test.** `own-calls-strip-file-capabilities`.

**Attacked.** Large and set-user-id files, another thread's `fsync` and lock, and replayed events kept the capabilities, also under a daemon in
another pid namespace. A real write, truncation, `chown` or `fallocate` still removed them.
