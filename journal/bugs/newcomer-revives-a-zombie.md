# A newcomer gave a writer whose lease had run out another 30 s

**How it showed.** The only mount of a volume was cut off for 40 s, and another mounted after 35 s. The first came back, and its fsync succeeded.
And if its machine had vanished, `tarn gc` freed none of the files that it had removed, nor did any other mount that stayed for under 30 s.

**Cause.** A newcomer counted each listed writer's silence from its own arrival, since an old head may only mean that the store was down.

**Fix.** A writer that has merely lacked the store answers a summons. So a newcomer that finds the head older than a lease summons every listed writer,
suspended or not, and gives up those that do not answer in 1.5 s (`Peer::is_long_silent`).

**Cost.** A mount lapses if it is stalled or cut off just as an outage of over 30 s ends, and a newcomer then reaches the store before any other mount. Nothing in the store tells that
from a writer whose lease has run out, and refusing those comes first. A writer that was suspended before the newcomer came is kept if that newcomer leaves within 1.5 s.

**Test.** `newcomer-revives-a-zombie`.
