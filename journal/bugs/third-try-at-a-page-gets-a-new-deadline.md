# A call's third try at a page got a new deadline

**Found by** CI, in which `waiting-fault-outwaits-deadline` failed now and then, with waits of 77 and 80 s.

**How it showed.** In an outage, a `write` from a mapping waited for two deadlines, if a `sendfile` needed the same page.

**Cause.** The daemon took a thread's second failed READ of a page for the end of its call. A trace shows three. If another thread took the page between the second and the third,
that one had its own time, and the third then counted as a new call. That fits both figures, but the original case did not fail in 60 runs here, so its own failure was not caught in a trace.

**Fix.** Tries are no longer counted. Just after a failure, a READ of that page gets no time if an overdue thread has sent it, or is seen to be held up (`hurry_for`).

**What failed.** The reader that fails unlocks the page itself, and so nearly always has it again first. Neither a lower priority for it, nor a real-time one for its rivals, changed that in six runs each.
Keeping its process's memory locked did: the new case then failed in three runs of six.

**Cost.** A younger call that gets between any two tries fails early, as one between the first two did already.

**Test.** `third-try-at-a-page-gets-a-new-deadline`. It and the unchanged `waiting-fault-outwaits-deadline` each held in 30 runs of 30, with 25 at a time on six busy cores.
