# How does a later command join a run?

**The problem.** Each window, and each `kubectl exec`, had a run of its own, and so a network of its own. `ss` did not find another window's server, and `tmux attach` could not pass its terminal.

| Design | For | Against |
| --- | --- | --- |
| The first keeper starts the later command | A user could join a run that root has begun for it. | The command would have the keeper's mounts, cgroup, label and limits, so a sandboxed process could leave its sandbox by joining. Terminals and job control would need a second implementation. |
| **The later command has its own front and keeper, and enters the first one's network** | All of the terminal, the descriptors and the signals is the code that every run uses. It gains no right. | Entering a namespace takes the right that making it took, so only the same caller can join. |

The second was built (`gate/src/joining.rs`). Both sides must ask for it with `--join`, since they then share one fate, and an ordinary run should not gain a listening socket.

- **One gate.** A guest asks the first keeper for each barrier. With a barrier of its own, its "listening on 3000" could have overtaken the opening of that port, which the first keeper does at its gate.
- **Two runs in the daemon, one nested in the other.** The first gate holds the guest's packets, so it must know of the guest's losses. With a single shared run, one write that a quota had refused would have failed every later command for good.
- **Who is at the door.** In an ordinary user's namespace, every other user shows as `nobody`, which may be that user. So the keeper also asks whether it could signal the peer. The daemon checks the two makers again.

## A user in root's run

At first a user could not join the run that root had begun for it with `--user`, and silently got another.

| Design | Why not, or why |
| --- | --- |
| Root makes the network in a user namespace that the user owns | Every process of that user would have all capabilities over that network. It could forge packets for root's keeper to carry, and a pod's command is promised none. |
| **The guest stays in the host's network, and the keeper makes its sockets** | A socket belongs to the namespace in which it was made, so all the rest is unchanged. A filter needs only `no_new_privs`, so it also works where users may make no namespace. |

It costs such a guest one more trip to the keeper for each socket. The keeper takes only a seccomp listener, and only from that user's process. The daemon is told which user may nest a run in this one, since anybody can read a tag.

**What is left.** Root joins a user's own run only by becoming that user. A guest's status does not wait for its uploads.

## ssh's connection sharing

A master that one `git fetch` had left in a run failed every later `ssh` to that host, since descriptors cannot cross the gate and `ssh` then gives up.

| Option | Why not, or why |
| --- | --- |
| Relay each descriptor that is passed, as an inherited one is | `ssh` passes its terminal three times, and nothing says which copy will be read. And what cannot be held could no longer be refused with `EPERM`. |
| Accept the descriptors, and drop them | The master hangs up after the first, and the client dies sending the second. |
| **Cut off the twelve bytes of their greeting** | `ssh` then connects by itself. It costs `ssh -O` across the gate. |

It was tried with OpenSSH 9.2 in all three directions. `ssh-master-in-a-run-breaks-later-connections` plays both ends.
