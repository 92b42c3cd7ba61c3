# The keeper bound a port that Landlock forbade

**Found by** a tester of the clients. The developer who fixed it found the same for UDP ports, and for Unix sockets outside the run.

**How it showed.** In a run, a program whose sandbox forbade binding TCP ports bound one, and served the host's clients.

**Cause.** The keeper made the call itself, so the kernel judged the keeper.

**Fix.** The keeper now stops `landlock_restrict_self`, and lowers that process's hard `RLIMIT_MSGQUEUE` by 1, or by 2 if the rules govern the paths of sockets.
Descendants inherit that limit as they do the rules. If a process cannot be marked, every member counts as marked. So does one whose label in `/proc` is not the keeper's.

- A marked member makes its own `bind`, once the host's port is reserved. The keeper rehearses the call on a likeness of the socket, steers a request for any port with
  `IP_LOCAL_PORT_RANGE`, and keeps its stand-ins off the port until the socket is bound, or the caller has slept, ended or run its own code.
- One whose rules govern the paths of sockets is refused those outside the run, with the usual warning. With `--pass-socket` it makes its own call, which the kernel judges.

| Not taken | Why |
| --- | --- |
| Finding a sandbox's processes by their ancestry | An orphan, or a child made with `CLONE_PARENT`, would escape. |
| Suspecting each later process that has `no_new_privs` | In many containers that is every process. |
| Copying the rules to a thread of the keeper | It takes a thread for each sandbox, and a mark can be lowered to another sandbox's. |
| Letting `listen` go ahead too | The member's next output could leave before its port was open. Landlock has no rule for it, or for `accept`. |

**Cost.** Other calls on ports wait for a marked member's `bind`, for two clock ticks if it is refused and then never sleeps. `ulimit -q` shows the mark.
A socket outside is refused even if the member's rules allow that one.

**Labels.** A module would judge the keeper for a TCP `listen` and a Unix socket's `accept`, so a member with its own label is refused those. `keeper-listens-for-a-program-with-its-own-label` feigns the labels, since the machine had no policy loaded.
A sandboxed program that keeps the machine's `CAP_SYS_RESOURCE` can remove its mark.

**Tests.** `keeper-binds-a-port-that-landlock-forbids`, and `landlock-rules-hold-in-a-run`, which compares 257 answers with those outside.
