# An inherited variable led round a run's terminal

**Found by** an independent hunt through e47d27c6.

**How it showed.** A member opened the terminal that `GPG_TTY` named, and told of a close while the store was down.

**Cause.** That was the caller's terminal, and only the run's own is held.

**Fix.** Each variable that names the caller's terminal names the run's own inside it.

To hide the path itself takes a mount namespace. Where mounts are private, as in most containers, the run would then miss every later mount, and its copy would keep an unmounted volume's daemon alive. `TIOCEXCL` does not stop root, and stops outsiders too. Landlock would forbid the members' own sandboxes to mount.

**What is left.** A member that learns a terminal's path in another way (`run-tells-of-a-close-through-its-callers-terminal`).

**Test.** `inherited-variable-leads-round-a-runs-terminal`.
