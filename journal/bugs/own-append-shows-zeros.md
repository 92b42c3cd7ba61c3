# `sendfile` sent zeros in place of a record that its own mount had just appended

**Found by** the checker's scenario `logs`, in one run of CI of about six. f13bc70f has it too.

**How it showed.** A log had 34,752 bytes. One thread began a synchronous append of 5,856, while another on the same mount kept calling `fstat` and `sendfile`. It was sent 40,608 bytes, with zeros from 34,752
to 36,864, which is the padding of the old last page. It looked like [the race that no daemon can prevent](chmod-zeros-the-last-page.md), but that one needs a `sendfile` that asks for more than `fstat` has shown.

**Cause.** The kernel drops the pages of a direct write before it sends the WRITE, so a reader can fetch the last page again before the write is staged. The daemon dropped old pages only when the file's version had changed,
and staging leaves that as it is. So the next `fstat` showed the new size, and gave it to the kernel, with the padded page still cached. That lasted until the write returned. The call's 83 ms fit a wait for the *next* page, whose READ
needs the append to be committed. Plain writes and switched appends dropped the page themselves, but only after staging, which left a shorter gap.

It was rare only because the scenario seldom sends a file at that moment. With a reader that never rests, f13bc70f showed zeros at 62 of 661 and 95 of 475 synchronous appends. The code before this fix did at 75 of 661 and 175 of 683.

**Fix.** The daemon records each page that it gives out with padding (`mirror/padding.rs`). If a write may have been staged over that since, the page is dropped before any reply shows a size beyond its old end, and before a direct append returns.
A READ of that page may be waiting for the append to end, so the drop cannot simply be waited for. But a request that fills the page shows that the padded one has gone, and ends the wait.

**Cost.** One notification for an append, or for a `stat` beside a write, if the file's last page has been mapped or sent since the previous one. Other files pay nothing.

**Test.** `own-append-shows-zeros`, which failed in three runs of three before.

**Attacked.** Two mounts appended in all the scenario's ways, some 15,000 times, beside readers that called `fstat` and `sendfile` 1.9 million times, on three crowded cores. None was sent a zero. The first such run
found [an older hang](synchronous-open-hangs-an-append.md). The first version of the fix [lost a read into a mapping](read-into-a-padded-page-is-lost.md).

**What is left**, by reading the kernel, and never seen. A thread that takes a larger size from a reply goes on to zero the rest of that size's page in place. If it is held up in between for as long as another append and a READ take, it zeros
that append's bytes, for the moment until it drops the page.

This fix also [lost a read into a former last page](append-loses-a-read-into-a-former-last-page.md).
