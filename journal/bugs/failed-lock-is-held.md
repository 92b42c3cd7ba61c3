# A lock whose call had failed was held

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** All mounts were cut off for 45 s. Two locks and a downgrade gave `EIO`, and each had been made.

**Cause.** The call ran out of time while its change waited for a second copy, and the change stood.

**Fix.** The change is [taken back](../failed-calls.md) as its call fails. If it is too late for that, an owner's first lock on the file is given up once the mount is in touch.

**Cost.** Where there is a keeper, a lock notes the old value of its key.

**Test.** `failed-lock-is-held`.
