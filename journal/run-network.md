# How is a run's network held at the gate?

Closes in a run do not wait, so no packet may leave until they are durable. Yet a run must feel like a login shell on the
host: its loopback services, its resolver, servers that people reach. It must need no eBPF, no outside program and no
change to the host, from Linux 6.6 on, with or without root.

All figures are from a machine with a load of 20 to 200 on 32 cores, with Python at both ends. They are rough.

## The options

Only the first and the last were built. The rest were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Hold packets, by a veth and NFQUEUE or a tun | An earlier toy did: 0.13 ms an echo, and 100 MB took 2.1 s with ACKs held 50 ms, or 0.4 s with bare ones let through. It needs rules and routes on the host, and the host's loopback is out of reach. |
| A tun, and a TCP stack or address rewriting in the keeper | Every packet crosses the keeper, containers often lack `/dev/net/tun`, and `::1` cannot be routed through it. |
| Stay on the host's network, and stop every write by seccomp | A filter cannot tell a socket from a file, so every `write` would pay. |
| Swap the member's socket at `connect` | Its copies and its epoll registration would still be the old socket's. |
| **A namespace where every address is local, and relays of streams and datagrams** | Chosen. The kernel does TCP on both sides, no ACK is held, and what is not relayed goes nowhere. |

## What it took

- **True errors without blocking.** If the keeper simply accepted, every `connect` would succeed, and loops that wait for a
  port would be deceived. So a stand-in listener drops the SYN by a classic socket filter. After dialling, the keeper sends
  the SYN again with a mark, or a reset, or an ICMP error.
- **Ports.** A stand-in for another machine's port 443 conflicts with a member on `0.0.0.0:443`. `TCP_REPAIR` lets it bind
  anyway, and it steps aside while a member binds or listens.
- **UDP has no socket of the keeper's inside.** A raw socket sees each datagram, and another forges the answer, so
  nothing conflicts. A routing rule forbids the kernel's own "port unreachable".
- **An open port is news.** So the twin outside is bound at once, for `EADDRINUSE`, but listens only on passing the gate.
  Making `listen` itself wait would have held test servers in an outage. Instead the gate runs the action before it releases
  any later output, so "listening" is never printed too early.
- **Programs look for an address that is not on `lo`**, as `hostname -I` and dev servers do. So the host's are also on one end of a veth pair,
  both of whose ends are inside. The kernel that this was built on has no dummy device.
- **Closes are not hooked.** sock_diag announces destroyed sockets, and `bind` and `connect` look for a stale twin first.
- **Outsiders can connect to a member's Unix socket**, so the keeper makes each `accept` on one. The accepted socket is in the
  connector's namespace, which tells members from outsiders. A call that the keeper has taken cannot be interrupted, but a
  signal moves its caller from state S to D. The keeper looks for that every 50 ms, and answers `ERESTARTSYS`.

`seccompiler` was not used, since the socket filters need the same few helpers anyway. The netlink messages are few and fixed,
and are written by hand. Packets are parsed and built by `etherparse`.

## Unix sockets with a path

An independent test found two leaks, and two refusals that users would meet.

- **`listen` told outsiders that a server was ready.** A path can have no twin, so here the call itself waits, and in an outage
  so does a server that only members use.
- **Closing told them that it had finished.** The keeper now keeps a copy of the socket, and drops it after the gate. Nothing reports a close
  that is not the last, so every 50 ms it reads the link in `/proc` where it last saw the socket, and searches all members only if that has changed.
  A search that misses can only let a later close through unheld. Stopping every `close` would slow every build. Swapping the member's
  socket for a stand-in would need no timer, but the keeper would then call `listen`, and clients would take its pid for the server's.
- **A datagram could bring in an outsider's pipe.** The keeper now clears `SO_PASSRIGHTS` at `bind`. A socket filter sees neither
  descriptors nor the sender. Stopping every `recvmsg` would slow UDP and netlink too, and expose them to `EINTR`.
- **One terminal's run was refused another's server.** Letting it connect directly is safe only between runs of one mount, and without
  root a keeper cannot look into another's namespace to learn whose a socket is. So every stream to the outside is relayed. The keeper
  passes the gate, dials, and connects the member's own socket to a stand-in. It dials on a thread that has taken the member's root,
  user, groups and capabilities, or a root keeper would open sockets that a private directory guards. The server sees the keeper's pid,
  and a security module's rules for the member alone do not apply.
- **A sandbox was refused its own socket**, since sock_diag lists one namespace. The keeper now also asks in that of the caller's socket.

## Figures

Three alternating runs against the host's loopback, with a barrier that returns at once, and one with a barrier of 30 ms.
Times are medians of 2,000.

| | No run | Within a run | Through the gate | Every barrier 30 ms |
| --- | --- | --- | --- | --- |
| Download, GB/s | 2.2-2.8 | 1.9-2.7 | 1.5-1.8 (1.0-1.3 before `splice`) | 1.0 before `splice` |
| Upload, GB/s | 2.1-2.7 | 1.8-2.6 | 0.75-0.93 | 0.26 |
| TCP echo, µs | 15-16 | 14-18 | 60-82 | 30,400 |
| UDP echo, µs | 15 | 81-93 | 73-90 | 30,500 |
| Connect and echo, µs | 95-110 | 167-175 | 450-540 | 121,000 |
| `sendmsg` and `recv` on a socket pair, µs | 2-3 | 11-12 | | |

Setting up takes 3 ms. Loopback copies each byte twice, and the plain relay five times, which explains its two fifths of
the speed. Downloads are therefore spliced, through a pipe that exists only during a burst. Uploads are still copied, since
they must be held. Without reading ahead during a barrier, an upload at 30 ms made only 8 MB/s.

A new connection passes the gate twice, to dial and to send, and each time may first wait out a barrier that had already begun.

## Wrong guesses

- **That segmentation could just be turned off.** One `send` with `UDP_SEGMENT` reaches the keeper as one packet. Setting
  `gso_max_segs` to 1 mended that, but TCP within the run fell from 2.2-2.9 GB/s to 1.6-2.4. Only the loopback
  device's `tx-udp-segmentation` is now turned off.
- **That our own tests were enough.** CPython's tests of sockets, asyncio, HTTP, FTP and TLS found that a call on descriptor -1
  stopped the supervisor. Of those 1,325 tests, only one now fails in a run, and it fails outside too.
- **That `WAIT_KILLABLE_RECV` ends spurious `EINTR`.** It protects a call only once the keeper has taken it. dash handles
  `SIGCHLD` without `SA_RESTART`, so in `kill A B C` the death of A can interrupt the kill of B. Of 15,000 such kills:

  | The supervisor's thread | Interrupted |
  | --- | --- |
  | As any other | 63, 66, 72 |
  | With a time slice of 0.1 ms (chosen, since it takes no privilege) | 22, 33, 41 |
  | The same, at nice -20 | 13 |
  | `SCHED_FIFO` | 19 |

  No priority closes the window, and a filter cannot tell a member's pid from another's. bash had none in 4,500. This remains a flaw.

## Can calls that never wait go unstopped?

No call that is stopped is safe from that `EINTR`, so we looked for ways to leave `kill`, `bind` and `sendmsg` to the kernel. Each gives worse answers than it removes.

| Option | What came of it |
| --- | --- |
| Landlock's scope for signals (tried) | It refuses signal 0 too, so a server that another run started looks dead. `kill -0` failed, `pg_ctl status` said "no server running", and **a second PostgreSQL 15 took a live server's lock file, ran recovery and wrote a checkpoint**. Each had its own IPC namespace, as runs do. Without the scope it refused to start. |
| A pid namespace (by reasoning, as are the next three) | Pid files fail in the same way. |
| Not stopping `bind` | It would succeed on ports that the host has taken and on other machines' addresses, and nothing would tell of a UDP server. `listen` never waits either, and would still be stopped. |
| Not stopping `sendmsg` | A filter cannot see its address, and Linux 6.18 cannot confine paths of sockets. So Unix datagram sockets would have to be refused altogether. |
| Tracing members, to restart the call | It is exact, but nobody outside could attach a debugger, and every fork and signal would stop. |
| **A preloaded library that repeats the call** (taken, since [a run has one](stat-table.md)) | An interrupted call has done nothing, so this is right. With `kill`, `bind` and `sendmsg` wrapped, both reproducers held 3 times of 3. It misses static programs, and those that lose `LD_PRELOAD`. |
| `SECCOMP_FILTER_FLAG_RESTART_BEFORE_RECV` | This is the cure: the kernel restarts a call that has not been taken. It was queued for Linux in October 2026, and 7.3 rejects it, so we could not test it. |

Nor would builds gain. Of about 73,000 system calls by `make`, `cc`, `tar` and `git commit`, a run would stop 8, all of them `connect`.

## How a connection ends

Our wrong guess was that bytes are safe once the keeper's kernel has them. But the relay reads ahead, so a member ends sooner than it would on the host, and any word from
the peer then resets a closed socket ([the bug](bugs/end-of-a-run-cuts-an-upload-short.md)). The options that lost were rejected by reasoning.

| Problem | Option | Verdict |
| --- | --- | --- |
| A peer stops reading as the run ends | Wait for it | The run never exits. |
| | Drop the rest, and give 125 | It loses bytes that the host would deliver to a peer that has only paused. |
| | Give the rest to the kernel, in a forced buffer | It takes root, and a word from the peer still resets it. |
| | **Tell the status, let go of the mount, and stay** | Nothing is dropped while the keeper lives. [It can be killed](bugs/end-of-a-container-resets-a-finished-upload.md), so it forces the buffer too. |
| The kernel aborts a member's closed socket in an outage | Raise `tcp_orphan_retries` in the run's namespace | `/proc/sys` is read-only in most containers. |
| | Read a little now and then | Memory grows for as long as the outage lasts. |
| | **Read it to its end once it is closed** | The socket's buffers bound that. |
