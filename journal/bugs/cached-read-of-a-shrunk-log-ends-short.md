# A cached read of a shrunk log ends short

**Found by** reading the code of cached mounts.

**How it shows.** A program reads a file through a cached mount's pages, another appends to it there, and another mount keeps cutting it back to 5,000 bytes. A `read` then waits for a second or two, and returns 4,096 bytes.
The next one gives the rest. No run showed a wrong byte or a false end of file. The case showed it in 4 runs of 4, within 5 s.

One shrinking followed by one append did not show it in 800 rounds. Nor did the race, in six rounds of 2 s each, with both writers on one mount, or with the appender on the other.

**Cause.** The kernel's stacks show a deadlock, which only the READ's patience ends.

- The READ has the last page locked. It waits for the kernel's size to fall, since the caller would otherwise copy the zeros after the true end.
- The append has had its reply, and waits for that page in `fuse_dio_update_attr`.
- The daemon's own calls, which bring the smaller size, all wait for that page too. We infer that the kernel takes no size while the append lasts.

The READ then fails with `EINTR`, and the kernel returns what it has copied from the earlier pages.

| Option | Why not |
| --- | --- |
| Give another error | The kernel hides any error from a `read` that has copied something. |
| Answer the READ | Its caller could be given zeros that nobody wrote. |
| Fail it sooner | That shortens the wait, but the count is as short. |
| Wait for longer | Nothing else unlocks the page. |

None of these was built. A fix must keep such an append from returning while a READ has its page.

**Test.** `cached-read-of-a-shrunk-log-ends-short`, which was expected to fail.

It ended when [the option was withdrawn](../withdrawing-cached-mounts.md), and its case went with that.
