# Without privilege, a `link` into the root still stalled for 9 s

**Found by** a developer who was working on related bugs, and first recorded in ad0c1648.

**How it showed.** As [with privilege](link-in-root-deadlock.md) before, after another mount had changed the file's size.

**Cause.** Such a daemon reaches a file by looking up a made-up name in the root, which needs the lock that the `link` holds.

**Fix.** The kernel checks a cached name without any lock, and the `link` keeps its source cached. So such a daemon remembers where the kernel last found each file, and
goes that way too if the first has taken 20 ms. That does not help a link by descriptor to a file that has since been renamed (`unprivileged-link-by-descriptor-stalls`, [mended since](unproved-reply-stalls-the-locks-next-holder.md)),
or to one that is being written at that moment.

**Cost.** Such a link takes 20 ms longer than others. A daemon without `CAP_DAC_READ_SEARCH` keeps one name for each file that its kernel has cached.

**Test.** `unprivileged-link-in-root-stalls`.

**Attacked.** Files that were deep, new, open, linked before, renamed, or below a directory that either mount had renamed, were linked quickly. If the daemon cannot see its callers either,
a link after this mount's own `chmod` or `link` still stalls (`unseen-unprivileged-link-stalls`, [mended since](unproved-reply-stalls-the-locks-next-holder.md)).
