# New calls of `sendfile` go on failing after an outage

**Found by** a tester of how files are written and read, in an attack on [the deadline of a page's second try](two-sendfiles-beside-a-write-outwait-deadline.md), which caused it.

**How it showed.** The store refused reads for 44 s, and then answered each in 1.5 s. Five new threads a second sent different parts of one file. All that began in the next 4 s got `EIO` after 2 s, and some did for 9 s.

**Cause.** A read of pages that follows a failed one on the same file counts as overdue, whatever its thread and its page. It waits for only a second. Its failure then proves the outage anew, and makes the next one overdue.

**Fix.** Another thread's read shares the deadline only if it begins at the same page, and a thread that has had its full time is still waiting for its second try there (`is_in_way_of_second_try`).
A read that has borrowed its deadline thus lends it to nobody.

**Cost.** If that thread is killed, or does not need the page, calls for that one page can fail early for 5 s.

**Test.** `sendfile-fails-after-an-outage`. `two-sendfiles-beside-a-write-outwait-deadline` still holds.

**Attacked.** On a mount that was cut off, each of 60 files had four calls of `sendfile` at random times, at one offset or at several, with and without a `write`. None of the 260 calls waited for much over 40 s.
