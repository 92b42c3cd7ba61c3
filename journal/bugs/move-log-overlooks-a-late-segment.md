# `move-log` overlooks a late segment

**Found by** a tester of the operator's tools.

**How it showed.** `tarn move-log` said that the old log held no data, and a purge succeeded. A PUT that had been held up then brought a removed file's bytes back there.

**Cause.** The command freed the old log's slots and passed over its warnings, and a purge plugs only the present log.

**Fix.** It plugs the old log's lanes as a purge does. If that fails or takes 20 s, or the head lists a member that may yet resume, it says that the log may hold data.
It goes by the head from before the move, since a copy of a prefix shares its log with the original, whose members may be at work.

**Cost.** A listing, and up to 32 empty objects for each sealed lane, or more after a recent crash.

That has since been replaced: the head names the old log, and [the next purge](../late-puts.md) empties it.

**Test.** `move-log-overlooks-a-late-segment`.
