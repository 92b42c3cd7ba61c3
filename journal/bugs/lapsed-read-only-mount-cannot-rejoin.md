# A lapsed read-only mount cannot rejoin

**Found by** a tester of the core.

**How it showed.** A `--read-only` mount was frozen for 35 s just after a SQLite query, and then refused every lock for good. `tarn rejoin` said that it had not lapsed.

**Cause.** A lock gives a write lease, so such a mount can lapse. `Rejoining::rejoin` answered for any read-only mount without looking.

**Fix.** It rejoins as any other does. It still does not do so unasked, since `--read-only` takes no `--rejoin`.

**Cost.** None is known.

**Test.** `lapsed-read-only-mount-cannot-rejoin`.
