# A write that had returned a short count was taken back

**How it showed.** Another thread made a buffer unreadable just after [the daemon's look at it](many-failed-buffers-take-a-write-back.md). The call returned 1 MiB, its thread and program ended, and the file was empty: 10 runs of 10.

**Cause.** Once the thread had gone, a good buffer counted as proof of a kill.

**Fix.** Unless its next bytes may be on the shared page of zeros, such a call is now taken back only on a sign of the kill itself. Either `SIGKILL` was pending as its last piece was answered, or the kernel has since withdrawn a request. A killed thread still
queues its next piece, which `request_wait_answer` removes, so its number never arrives (`fuse/src/missing_requests.rs`). A bad address queues nothing. The case held in 10 runs of 10.

| Option | Outcome |
| --- | --- |
| Keep every call whose thread has gone | Not built. It tears most killed calls of programs with threads. |
| The thread's exit status, from a pidfd | Not built. It is 0 after another thread's `exec` or `exit(0)`, and does not say whether the call had returned. |
| Look again a millisecond later | Not built. It only shortens the race. |
| Missing numbers alone | `write-ended-by-exec-is-torn` tore 4 calls of 4. We had expected our look to make the next page quick to pin. The zero page is not, and the slow way gives up at a kill. |
| Both signs | Of 200 kills at different moments, none tore a write of touched memory, and 27 tore one of untouched memory. Before, neither was torn. `write-ended-by-exec-is-torn` failed in 32 runs of 240. |
| Both signs, and the old rule if the next page is all zeros | Chosen at first. It tears no call that used to be taken back whole, in our runs. |

**Cost.** 8 KB, one atomic operation for each request, one more look for each MiB, and about 40 ms in the close after such a kill.

**Zeros.** That left every page of zeros under the old rule (`spoilt-zeros-take-a-write-back`), and we wrote that only one of that case and `write-ended-by-exec-is-torn` could hold. That was wrong.
What a killed thread cannot pin is the kernel's shared page of zeros, and not a page that the program has filled with them.

| Option | Outcome |
| --- | --- |
| Ask `pagemap` whether the page is the program's own | Chosen. Such a page is treated like any other, and of 200 kills none tore a write of such zeros. It is asked after our read, whose pin undoes the sharing of a `fork`. |
| For the other pages, look for a sign that the call has returned | Chosen too, and since deleted. If no piece has come after 4 ms, and the thread has gone or its `syscw` has risen while its program lives, the call is kept. A second look after 20 ms confirms that. |
| Give the program a page of its own, by a `process_vm_writev` that pins and copies nothing | Not built. It cannot reach read-only memory, and with huge pages could make a whole buffer resident. |
| Hold the reply until it is certain | No use. The kernel pins the next piece only after the reply, and the kill or the `munmap` can always come in between. |

Each has its own case: the program of `spoilt-zeros-take-a-write-back` ends too soon for the second, and the page of `outlived-short-write-is-taken-back` is beyond the first. Both failed before, and hold now.
`killed-write-of-zeros-is-torn` checks that nothing was traded for that, with 120 kills in four kinds of memory. The cost is one more read of `pagemap` for a piece that is followed by zeros. Before an untouched page there
is also a read of `io`, and a timer. We did not time those.

**Untouched memory.** If the program ended before those two looks, a kill and a spoilt buffer still looked alike (`spoilt-untouched-memory-takes-a-write-back`). Every sign so far had been a guess at one fact: whether the thread came back
to its program, and so could learn a count. The processor can record that. Before a piece that is followed by untouched memory is answered, the daemon lays a *tripwire*: a counting breakpoint, from `perf_event_open`, on the
instruction after the system call. Its count outlives the thread. With one, **a call is taken back only on a sign of a kill**.

| Option | Outcome |
| --- | --- |
| A tripwire before untouched memory | Chosen. On a busy machine, laying one took 5 to 22 µs and closing it 14 to 106. The first took 30 ms, we suppose because the kernel turns its hooks on for a machine's first counter. |
| A tripwire for every call of several pieces | Not built. It would replace the missing numbers too, but any large write could meet those 30 ms, and a daemon that may not have one would tear far more. |
| Fetch and stage the whole call first | Not built. A spoilt call would leave more than it returned. |
| Without a tripwire, keep the pieces | Built (5cf63908), since a disk tears a killed call too, and undone. It broke a promise that a8b8603e kept, for real programs, under a seccomp filter or a strict `kernel.perf_event_paranoid`. |
| Without a tripwire, keep the old guess | Chosen at first. |

**Without breakpoints.** A daemon that may read a thread's call has already passed the kernel's check for `ptrace`, so only a filter or another tracer can refuse it that. It now seizes the thread and interrupts it. The trap stays
pending until the call ends, where a living thread stops and a killed one exits. The tracer is a thread of its own, whose end lets the caller go. `spoilt-memory-takes-a-write-back-without-breakpoints` and
`killed-write-is-torn-without-breakpoints` both hold, on Linux 7.3 and 6.18, as does `traced-writers-come-to-no-harm`. The second took 70 s at first, since seizing waits for an `exec`, which waited for our reply. Giving up at a kill made it 9 s, as without `ptrace`.

Breakpoints come first, since a trap keeps debuggers out and puts off every signal but `SIGKILL` until the call ends. There is no tripwire at all if there are none and `ptrace` is refused too, or the program has a tracer, or the call came
through AIO or io_uring, whose other calls a trap could interrupt.

**Without a tripwire.** The old guess was left there, and still lost a write that had returned (`spoilt-memory-takes-a-write-back-without-ptrace`). It has been deleted, with the two later looks that softened it. The daemon now gives the program
a page of its own for the next bytes, by a `process_vm_writev` from an address that cannot be read, which pins for writing and copies nothing. A killed thread can pin that page, so the kill shows as a missing number, and `killed-write-is-torn-without-ptrace` still holds.

That costs such a daemon a look at the program's mappings for each MiB, and the program a page for each, or with huge pages its whole buffer. Read-only memory cannot be given a page, so **a killed write of untouched, read-only memory can now be torn**
there, once its thread has gone (`killed-write-of-read-only-zeros-is-torn-without-ptrace`, 4 kills of 120, and none before). It sends just the requests of the spoilt call. We prefer to tear a call that never returned, as a disk does, than to lose one that did.
To end every such call with a short count would lose the data of programs that ignore those, with no kill at all.

A missing number names no caller. So without a tripwire the old mistake remains if another caller on the mount is killed with a request still queued, between the spoilt call and its close.
It also remains if the buffer took over 2 s to be paged in and was spoilt just then. We have seen neither.

**Test.** `spoilt-buffer-takes-a-write-back`, `spoilt-untouched-memory-takes-a-write-back`, `spoilt-memory-takes-a-write-back-without-ptrace` and `write-killed-between-pieces-is-torn`.
