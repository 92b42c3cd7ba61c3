# A late PUT brought a purged secret back

**Found by** a tester who followed up the fixers' leads.

**How it showed.** One copy of a segment's PUT was held up until after an unmount and a purge. It then stored the removed bytes again.

**Cause.** `If-None-Match` is all that stops a PUT, and the key was free. This entry first blamed the purge for that. Listings show that the unmount's own checkpoint deletes the segment, so a purge cannot know a segment's key by itself.

**Fix.** [A purge now waits](../late-puts.md) until such a request can no longer land. The rest of this entry describes the first fix, which that has replaced.

A purge ends by putting a *plug*, an empty object, at each free key that may have a PUT on its way. It creates them only if absent, and so replaces nothing. A request is taken to live for 20 minutes, since a signature does for 15.

| Key | How the purge knows of it |
| --- | --- |
| A pack, a repack, a run or a hint | It has deleted that itself. The default history keeps young ones until then, but for hints. |
| A slot of a lane that ended in a crash or a stall | The seal says where the lane ends, and its age says when. Under 20 minutes, every slot is plugged. The 16 on each side of it always are, since a stalled process signs afresh. |
| A slot of a lane that ended in a goodbye | A mount that unmounts or falls asleep with a segment's PUT unanswered leaves a *warning*: a seal in the slot 2^63 beyond the last such. A hedge's loser gets 2 s more for its answer, so that this is rare. An heir counts all of its predecessor's as unanswered. |

A compaction takes away warnings, and plugs outside lanes, once they are 20 minutes old. A reader takes an empty object for a missing one. No new kind of object is stored, and f13bc70f takes a warning for a stray seal.

**Cost.**

- A purge sends a PUT for each object that it deletes, and up to 10,000 for slots, which stay as seals for good. If there are more, it waits up to 20 minutes instead. It sends 32 more, once, for each lane that was ever sealed.
- An unmount after an unanswered PUT or an upgrade sends one more PUT. It waits up to 0.5 s for the losers of races, and about 3 s for a store that is away.
- A compaction reads each plug and warning, for its age.

**What is left** (`late-pack-of-a-killed-mount-outlives-a-purge`). Nobody can name these keys, and `tarn gc` removes what lands in them:

- an object of which no copy had landed when its sender crashed or stalled, since names start at random;
- one that ordinary cleanup, or an earlier purge that failed, had already deleted: a hint, or anything with history off;
- a slot of a mount of f13bc70f, or of one that said goodbye and then could not leave its warning.

A compaction by f13bc70f also removes the plugs outside lanes early.

**What was not chosen.**

- *Waiting after every crash* would close the first of those, but not for a stall. Every purge after a crash would take 20 minutes.
- *A note of unanswered keys* would close the second. It is a new kind of object, which [the format](../../docs/format.md#levels) allows only at a new level.
- *An ordinary seal after each doubtful goodbye.* Such seals could be told from a crash's neither to sweep them nor to spare their surroundings.

**Test.** `late-put-brings-a-purged-secret-back`, and the `late-pack-*` and `late-segment-*` cases.
