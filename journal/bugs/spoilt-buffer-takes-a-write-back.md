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
| Both signs, and the old rule if the next page is all zeros | It tears no call that used to be taken back whole, in our runs. But it lost calls whose zeros the program had stored itself. |
| The same, unless `pagemap` shows that page to be the program's alone | Chosen. The look read that entry already. Of 200 kills, none tore a write of such zeros. |

**Cost.** 8 KB, one atomic operation for each request, one more look for each MiB, and about 40 ms in the close after such a kill.

**What is left.** Before untouched memory, a kill and a spoilt buffer still look alike (`spoilt-untouched-memory-takes-a-write-back`). Only one of that case and `write-ended-by-exec-is-torn` can hold, and
deleting `Outlook::Zeros` swaps them. Real programs are killed while they write zeros, and we know of none that spoils a buffer in use.

A missing number names no caller. So the old mistake remains too if another caller on the mount is killed with a request still queued, between the spoilt call and its close.
It also remains if the buffer took over 2 s to be paged in and was spoilt just then. We have seen neither.

**Test.** `spoilt-buffer-takes-a-write-back`, `spoilt-zeros-take-a-write-back` and `write-killed-between-pieces-is-torn`.
