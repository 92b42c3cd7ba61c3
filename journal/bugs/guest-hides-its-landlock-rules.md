# Root's Landlock rules could be hidden from the keeper

**Found by** a reading of the code.

**How it showed.** A guest that had taken rules on as root, without `no_new_privs`, reached a Unix socket that they forbid. By reading, a sandboxed root could also raise the `ulimit -q` by which the keeper had marked it.

**Cause.** The kernel shows nobody's rules, and the keeper went by `no_new_privs` and by that limit.

**Fix.** A command counts its own layers of rules, by adding more on a spare thread until the kernel refuses. If it has any and lacks `no_new_privs`, it does not join, and its own keeper inherits the rules.
A member that could come to have `CAP_SYS_RESOURCE` counts as one that cannot be marked, so its whole run is then taken to have such rules.

**Test.** `guest-dials-a-socket-that-its-landlock-forbids`. The second half has none: the machine on which it was written withholds that capability, so neither the bug nor its fix has been seen.
