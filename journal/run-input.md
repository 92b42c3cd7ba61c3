# How is input held on a cached mount?

**The problem.** [A cached mount](cached-mounts.md) lets its kernel answer by itself. A caller that takes its reply late can leave old attributes there, and if the daemon is stopped, nobody takes them back.
A member could then be told "the file is ready", look, and find it as it was. So whatever can tell a member such a thing must wait until the daemon has made the kernel fresh.

**The decision.** The gate has a second queue, whose barrier is one `ioctl` (`Gate::admit`). Each relay reads first and asks afterwards, so one answer covers all that had been read. The front asks once at the start, and on a plain mount never again.

| Question | Chosen | The alternative, and why not |
| --- | --- | --- |
| Who asks for keys and signals? | The front asks the keeper, and stays free meanwhile. | If it made the call itself, a stopped daemon would keep it from hearing `SIGTERM`. |
| Are `SIGTERM`, `SIGINT` and `SIGQUIT` held? | No. | `timeout` could then not end a run whose daemon is stopped. A signal straight to a member is not held anyway. |
| How is an inherited pipe passed on? | `tee` copies bytes inside, and they are removed outside once a member has read them. | Reading ahead, as `ssh` does, takes the rest of the list in `while read name; do tarn run ...; done`. |

The price of `tee` is that two readers at once, one of them outside, can get the same bytes. Reading ahead would have lost bytes there instead.
At first that was silent, and the keeper then removed other bytes, which nobody had read. No relay can avoid both, since it would have to know the size of a `read` before that is made, and seccomp cannot follow a descriptor through `dup`.
So the keeper compares what it removes with what members have got, and ends the run if they differ. The jobserver of `make` is the one common pipe with several readers. The command has both its ends, and it is passed on as it is.
The comparison copies each byte twice, and came after the figures below.

## What the tests notice

These tests went with [the cached mount](withdrawing-cached-mounts.md). [What one said of a plain mount](changed-tests.md#the-cases-of-the-cached-mount) is now `input-waits-for-no-daemon`.

| Sabotage | Test | What it showed |
| --- | --- | --- |
| The run holds no input | `input-waits-for-a-stopped-daemon` | 12 of 13 channels were heard while the daemon was stopped. |
| The same | `starved-caller-leads-no-member-to-a-stale-answer` | The same 12 led to the old mode. With the hold, none did in 11 runs, though a program outside was shown the old mode in each. |
| Bulk is moved without asking | `every_mebibyte_of_a_download_is_admitted` | Too few admissions. |
| A `connect` is answered without asking | `the_outcome_of_a_call_to_the_outside_waits` | Nothing waited. |

The thirteenth channel is a TCP reset, which already waited for a barrier. A first test of bulk held the input halfway through a download, and passed under its sabotage: the keeper leaves its quick way whenever the socket is empty, and then asks.

## What it costs

| Median of three, rough: three cores of a machine whose load was about 400 | Plain mount | Cached mount |
| --- | --- | --- |
| A byte through `cat` and back, µs | 252 | 440 |
| A TCP download, MiB/s | 1,530 | 812 |
| An inherited pipe, MiB/s, a page at a time | 1,013 | 40 |
| With a pipe inside that is kept topped up | 1,319 | 75 |
| **And with the caller's pipe enlarged once it is found full** | 1,690 | 352 |

The kernel wakes a writer only when a pipe stops being full, so the first design used a pipe of one page. Topping up a larger one gained less than we had guessed: the writer then filled its own pipe, and waited for each admission.
