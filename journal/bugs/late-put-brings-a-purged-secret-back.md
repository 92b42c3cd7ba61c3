# A late PUT brings a purged secret back

**Found by** a tester who followed up the fixers' leads.

**How it showed.** One copy of a segment's PUT was held up until after an unmount and a purge. It then stored the removed bytes again.

**Cause.** `If-None-Match` is all that stops a PUT, and the purge has freed the key.

**Still open.** No way was built. Each that was thought through leaves a part.

- *Leave an empty object at each doubtful key.* Only the sender knows which went unanswered, and one that has stalled or crashed cannot say. Its packs' numbers start at random. A reviewer pointed out that it would mend this case, if a sender recorded a key before repeating its PUT.
- *Wait until signatures have expired.* A purge would take 15 minutes, and a stalled process signs anew when it wakes.
- *Have the next mount sweep.* The bytes are still stored until then, as they now are until `tarn gc`.

**Test.** `late-put-brings-a-purged-secret-back`, which is expected to fail.
