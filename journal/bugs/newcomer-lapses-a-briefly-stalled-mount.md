# A mount that stalled as an outage ended lost its unsaved writes

**Found by** a developer who was working on related bugs, and first recorded in b9a71fe7.

**How it showed.** The store was down for 33 s. The only mount stalled for 5 s as it came back, and a new mount reached the store first. The stalled mount lapsed.

**Cause.** [An earlier fix](newcomer-revives-a-zombie.md) had a newcomer that finds an old head give up every writer that does not answer in 1.5 s.

**Fix.** That now holds only for writers whose [machine cannot be reached](newcomer-revives-a-zombie.md). Any other is suspended as usual, and has 30 s to resume.

**Cost.** None beyond that entry's.

**Test.** `newcomer-lapses-a-briefly-stalled-mount`.

**Attacked.** The stall was made 13 s longer, and the newcomer was replaced by another during it. The writes were saved both times.
