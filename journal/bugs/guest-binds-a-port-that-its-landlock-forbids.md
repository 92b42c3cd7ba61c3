# A guest escaped the Landlock rules that it had brought

**Found by** a tester of joined runs. The developer who fixed it found the same for Unix sockets outside the run.

**How it showed.** A sandboxed command that joined a run bound a port, and reached a socket, which its rules forbade.

**Cause.** The keeper [makes those calls](keeper-binds-a-port-that-landlock-forbids.md) for a member unless it has seen that take on rules. A guest's are older.

**Fix.** Each guest's calls come through a filter of its own, so the keeper knows them.

- Every guest makes its own `bind`, as a marked member does.
- One that comes with `no_new_privs` is refused the Unix sockets outside, if the kernel has rules for those.
- A user's guest of root's run that has a security label of its own is refused `socket`, which the keeper would make under its own label. No test shows that.

| Not taken | Why |
| --- | --- |
| A guest counts how many more layers of rules a spare thread may take on, and says so | It is exact, but a sandboxed program could say what it likes. |
| Refusing every guest the sockets outside | Most are a platform's logins, which need `ssh-agent` and the like. |

**Cost.** A guest with `no_new_privs` and no sandbox, as in many containers, needs `--pass-socket` for a socket outside.
And a guest's new ports take longer. Four guests that made 6,000 UDP sockets and 1,200 servers took 17 s against 10, in one run each on a crowded machine. Every client was answered.

**What is left.** A guest that took on rules for paths by `CAP_SYS_ADMIN`, without `no_new_privs`, can still reach those sockets.
And all that a guest sends leaves by the first keeper's sockets, so a firewall that goes by cgroup judges that keeper. The sockets of a user's guest of root's run are in the keeper's cgroup too.
To make those in the guest's would take a process for each, and would not mend the relays. That is from the code, and has no case.

**Tests.** `guest-binds-a-port-that-its-landlock-forbids` and `guest-dials-a-socket-that-its-landlock-forbids`.
