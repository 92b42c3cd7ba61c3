# Under gVisor a close saved nothing

**Found by** trying sandboxes on a mount.

**How it showed.** A program under `runsc` wrote and closed 20 files. Another mount saw none of their bytes, and a killed daemon lost them all.

**Cause.** gVisor's gofer opens the file and sends the descriptor to the sandbox. Both keep it for as long as the name is in their cache. The gofer does close a duplicate, but before the first write.

**Fix.** A handle that one of gVisor's processes has opened for writing gets no close that counts (`fuse/src/programs/gvisor.rs`). Each write, truncation and hole through it is saved before it returns, as a close would save it.
So it waits for the store by default, and not in a run or a batch. A large write is fetched and saved whole, as a synchronous one is. Stores are committed when the program unmaps them. An heir is told which handles these are.

| How to know such a holder | Verdict |
| --- | --- |
| The writer is not the opener | So it is for every shell's child. And releases with `directfs` open in the sandbox itself. |
| The thread's name | `exe` in Debian's release, and `gvisor_sentry` in later ones. |
| **The first argument**, `runsc-gofer` or `runsc-sandbox` | Chosen. Old and new releases have the same, and it needs no right to trace. Only an opener with a seccomp filter and several threads is asked. |
| Tell users to pass `--dcache=0` | It passes closes on, but a default must be safe. |

We first meant to treat such a write as one through a ring's direct descriptor. But that is an `fsync`, which waits for the store even in a run, and gives a large write a short count.

**Cost.** Outside a run each write takes a PUT. Two git commits of 30 new files and a SQLite transaction took 12.1 s, and 4.3 s in a run (once each, a debug build on a busy machine, a store of 20 to 80 ms).
Other mounts can see half a rewrite, and a crash can leave one. Every open for writing reads `/proc` once more.

**What is left.** Locks, watches and `O_APPEND` are gVisor's own work, and never reach the kernel. Stores to a mapping that stays are not saved by a close. Nor is a file that is created with `O_RDONLY`, since only openers for writing are looked at. Only Debian's release of December 2022 was run, which has no `directfs`.

**Tests.** `close-in-gvisor-saves-nothing`, `write-in-gvisor-is-saved-as-a-close-is` and `writes-in-gvisor-outlast-faults`.
