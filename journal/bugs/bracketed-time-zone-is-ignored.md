# A time's zone in brackets was ignored

**Found by** a tester of real programs.

**How it showed.** `tarn rollback --to '2027-01-08T14:05:00[Europe/Paris]'` ignores the zone without a word, and rolls back to that time of day in the machine's zone.

**Cause.** The library's parsers of local times accept such a zone, and drop it.

**Fix.** Such a time is refused unless it has an offset too, and the message says so.

**Cost.** None.

**Test.** `bracketed-time-zone-is-ignored`.
