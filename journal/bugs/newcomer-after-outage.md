# A mount that started as an outage ended suspended every healthy mount

**Found by** the first hunt, at ae38934.

**How it showed.** After 33 s without the store, a new mount was the first to reach it. It took a lock that a healthy mount held, and that mount lapsed.

**Cause.** A newcomer took a head that was over 30 s old for an abandoned volume, and sealed every member without calling it. An outage ages the head too.

**Fix.** It summons the members first, as every other successor does, and seals those whose port is closed or that do not join in time.

**Cost.** The first mount of a volume whose last mounts' machines have vanished waits 1.5 s for them. A closed port still costs nothing.

**Test.** `newcomer-after-outage`.

**Attacked.** With a writer that really had been cut off for 40 s, and with one whose machine had vanished. The newcomer kept both ([since mended](newcomer-revives-a-zombie.md)).
