# A member learnt the names in a directory that it may not search

**Found by** an independent hunt through e47d27c6.

**How it showed.** `connect` gave `ENOENT` or `ECONNREFUSED` where Linux gives `EACCES`.

**Cause.** The keeper looked the path up with its own rights, and passed on the error.

**Fix.** Before it gives any answer of its own, the keeper repeats the lookup with the member's user, groups and capabilities. A socket inside the run needs no second look, since the kernel then makes the call and judges it.

**Test.** `member-learns-the-names-in-a-directory-that-it-may-not-search`.
