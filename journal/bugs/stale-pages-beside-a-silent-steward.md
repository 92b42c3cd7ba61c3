# A read-only mount kept old pages after a silent steward woke

**Found by** the work on [mounts that poll](polling-mount-keeps-old-pages.md).

**How it showed.** A read-only mount began to poll while the steward was paused, and mapped a file. The steward woke, rewrote the file and closed it. The mapping showed the old bytes for up to 1.6 s more.

**Cause.** The steward had never heard of that mount, and only one that resumed a paused volume waited for such mounts.

**Fix.** A mount polls only once the steward has been silent for 1.1 s and the head has stood for 2.6 s. So when a swap replaces such a head after such a stall, the steward begins the same wait (`allow_for_polling`).
That was not enough alone. The file was private to its writer, which therefore announced nothing. Word of the wait now ends the privacy of every file, since a mount that polls takes no leases.

**Cost.** For 1.65 s after such a stall, a close, fsync, unlock or truncation that changes an existing file in place waits, as do the closes behind it. No message is new.

**What is left.** The pages can still be old for 1.6 s in these cases.

- The steward is replaced, or wakes beside another writer that is at work. That writer has been held up already, and a second wait would take it past the 2.5 s that are promised.
- The steward was cut off, and not paused. It cannot tell that from an outage, after each of which every close would then wait.
- The close was under way when the steward stalled, and its batch lands afterwards.

**Test.** `stale-pages-beside-a-silent-steward`. `stale-pages-beside-a-successor` is expected to fail.

**Attacked.** No old page was seen by a reader that had joined before the stall, nor after a write, close or truncation through a descriptor that was already open, whether the call was queued in the stall or came just after it.
3,000 new seeds of the simulator passed, a third of them with a fast log. In stalls of 0.9 to 2.6 s, another mount's rewrite took 1.7 s if it began just as the steward woke, and usually under 1.8 s otherwise.
But a writer that had dialled again while idle [could be held up twice](waking-steward-holds-up-a-writer-twice.md), for 2.9 s in all, which has been fixed.

**Second fix.** The wait was skipped wherever it would have cost another writer a second delay, and those were the holes. So the cost has moved to the reader: a silent steward's head gives its pages no term until it has stood for 10 s,
which no working steward allows. Its faults and `sendfile` wait until then, and its other calls do not. Whoever replaces a head that may have stood so long waits the pages out. That is a steward whose last swap was over 9 s ago, whatever
the reason, a successor that has had no answer for over 3 s, and a newcomer. A prompt successor and a steward that wakes from a short stall wait for nothing, and the rules about other writers at work have gone.
`stale-pages-beside-a-successor` holds.

It costs 1.65 s for changes in place after an outage of over 9 s, and after a crashed volume is mounted.

**Third fix.** A successor that was paused for seconds between deciding to take over and its swap could still skip the wait. It now decides that when its swap has won.
`a_successor_that_is_paused_before_its_swap_waits_for_the_mounts_that_may_be_polling` shows it.
