# Calls that the kernel answers alone

**The problem.** `sendfile`, `splice` and mappings read the kernel's pages and stop at its size, with no
request, even on a descriptor that is marked direct. The history checker's `races` had 316 stale answers in
a run, all from a descriptor that had stayed open while another mount closed the file. Our first response was
to write that down as a limit and have the checker call `fstat` first, which [was a mistake](changed-tests.md).

Only the chosen design was built. The others fell to argument.

| Option | Why not, or why |
| --- | --- |
| Refuse the pages, so that callers fall back on `read` | At an old end of file the kernel returns 0 without asking for any. Mappings need them too. |
| At a recall, drop the pages and raise the size, so that the kernel must ask | A size that is too large makes `lseek` wrong, and shows the zeros that fill the last page. A recall would again wait for the kernel, which used to get healthy mounts sealed. |
| Refresh the kernel when the batch arrives, with nobody waiting | Right only while a refresh is quicker than a PUT. |
| The steward tracks who has which file open | Exact, but a new table, to be rebuilt at every change of steward. |
| Announce every commit, and wait | Every fsync would depend on every mount, and on a fast store on the 16 ms between rounds. |
| **Announce a file once each time that its lease comes to the writer** | Chosen. |

A close already waited for a round in which the others are shown its directory's new time. The round now
names files too, and a mount that has one open to read brings its kernel up to date before it answers. To do
that it must take a lease. So if the writer still has its own after the round, nobody has the file open, and
whoever opens it later will take the lease too. That file is *private*, as is one that the mount made itself,
and its commits wait for no round. Nothing is stored and the steward keeps no table.

Two things were not in the plan. A mount whose programs only call `sendfile` looks idle, has no validity, and
so was never waited for; now it gets two seconds, once. And OPEN does not refresh the size, so a commit between
the lookup and the open left a descriptor stale for good; an open now catches up too.

`races` passed, unchanged, with 347,000 operations.

It missed a race that a tighter loop then found. The kernel takes a larger size first and drops its pages
afterwards, so in between it sends the zeros that fill the last one: 6,043 times in 32 million calls, over 1,462
appends. We had dropped the pages before the reply to a `stat`, but not before that to a lookup or to a call of our
own. With those too it was none in 31 million. On a loaded machine it is not none: one of 30,000 appends
still showed them. We take that to be a caller held up inside the kernel with the old page in hand. Filling that page
in place would cure it, but by our reading the notification that does so raises the size first too.

That fix broke `races`, with some 20 `EINTR`s a run. A READ past the end of a file that has shrunk waited 2 ms for the
kernel's size to fall, and the reply that would lower it now waited for that READ's pages. Only a size that grows waits
now. Two errors remained, since 2 ms was a guess; the READ now waits until it has seen the size fall, for up to a second.

**What is left** cannot be closed from outside the kernel. A daemon that is stopped, or cut off for longer than
its validity, tells its kernel nothing, and those calls go on being answered until it is back. (That was too quick for one that
is cut off, which [now takes the pages away](bugs/stale-pages-after-stall.md).)

## A size that comes with a SETATTR

The last check, which was our first on Linux 7.3, saw one `sendfile` send zeros for the whole *new* last page of a file that had just grown ([its account](independent-checks.md#the-zeros-in-watched-crowds)).
Nine million copies beside resizing writers did not bring it back. The first guess was that the kernel had briefly gone back to an older size, and filled a page without asking. But that would spoil any tail
of the file, and the zeros covered exactly the partial page at the end. That is what a truncation of the stretch between the two sizes would leave: whole pages are removed, and the two partial ones are zeroed in place.

A kernel has reason to do that only after a SETATTR, and the daemon itself sends one when the kernel keeps discarding its attributes. So we added a loop of `fchown` or `futimens` on the reading mount,
while the other mount took the file from 2,992 bytes to 184,016 and back. We did not have that kernel's source, so the explanation rests on this experiment. Nor did we try it on 6.18.

| Three readers, in 40 s for each run | Writes | Copies with zeros in the old last page | In the new last page |
| --- | --- | --- | --- |
| No change of attributes | 5,140 | 0 | 0 |
| With `fchown`; with `futimens` | 3,426; 3,038 | about 900; 1,290 | 9; 6 |
| The same, with the fix | 3,132; 2,796 | 0; 2 | 0; 0 |

Before it answers a SETATTR for a file that has cached pages, the daemon now has the kernel take the size from a GETATTR. Dropping the pages first had not been enough, since a reader fetches them again at once.
The new test finds zeros in about 400 of 500 rounds without the fix, and in none with it. Its first version grew a file from nothing to part of one page, and passed without the fix.

## The time of a commit

Privacy settled a second question. A commit used to carry the time of its last `write`. So another mount
could build from the old bytes in between, and `make` would call the result up to date for ever. Dating every
commit as it is made would break git, which records what `fstat` says before it closes a new file. Now a
commit is dated as it is made unless the file is private, in which case nobody can have seen the old bytes.
