# A late PUT brings a purged secret back

**Found by** a tester who followed up the fixers' leads.

**How it showed.** One copy of a segment's PUT was held up until after an unmount and a purge. It then stored the removed bytes again.

**Cause.** `If-None-Match` is all that stops a PUT, and the key is free. This entry first blamed the purge for that. Listings show that the unmount's own checkpoint moves the bytes to a repack and deletes the segment, so a purge cannot know a segment's key by itself.

**Still open.** No way was built. Each that was thought through leaves a part.

- *Leave an empty object at each doubtful key.* Only the sender knows which went unanswered, and one that has stalled or crashed cannot say. Its packs' numbers start at random. A reviewer pointed out that it would mend this case, if a sender recorded a key before repeating its PUT.
- *Wait until signatures have expired.* A purge would take 15 minutes, and a stalled process signs anew when it wakes.
- *Have the next mount sweep.* The bytes are still stored until then, as they now are until `tarn gc`.

A second reading, again with nothing built, found no small way to leave those empty objects:

- *A note of unanswered keys* is a new kind of object, which [the format](../../docs/format.md#levels) allows only at a new level.
- *An empty segment is a seal.* No build ever deletes one, and a read-only mount that polls a live lane would take it for the lane's end. After the goodbye it is safe. So the sender could mend this case as it unmounts, but not after a crash, nor for a segment that is still stored then.
- *Unanswered PUTs are common on a real store*, since `persist` drops a hedge's loser. Each would leave a seal for good, unless losers ran to their end, as those of races do.
- *Crashed and stalled lanes always end in a seal*, which has an age by the store's clock and tells the last slot. A purge could start from that.
- *Packs and repacks differ.* The default history keeps them for a day, so only a purge deletes a young one. It could leave an empty object at each such key, whoever sent it. But `is_beyond_commit` sweeps empty packs today.

**Test.** `late-put-brings-a-purged-secret-back`, which is expected to fail.
