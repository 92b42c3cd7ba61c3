# A newcomer gave a writer whose lease had run out another 30 s

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in a300367f.

**How it showed.** The only mount of a volume was cut off for 40 s, and another mounted after 35 s. The first came back, and its fsync succeeded.
And if its machine had vanished, `tarn gc` freed none of the files that it had removed. The opposite happened too: a mount that was suspended
before a long outage, and stalled as that ended, was given up after 1.5 s.

**Cause.** An old head may mean that its writers were away, or that the store was down. The newcomer chose by whether the head listed a writer as
suspended, which says nothing about that. Giving up all that do not answer was tried, and [undone](newcomer-lapses-a-briefly-stalled-mount.md).

**Fix.** The newcomer asks the writer's machine instead of its process (`Network::knock`). A kernel takes a connection for a process that is stopped, and
such a process knows by its own clock whether that lasted for over 30 s. So a writer whose machine answers gets a whole lease. One whose machine
is out of reach for 1.5 s is cut off, so the head's age counts against it, and it is given up (`Peer::is_long_silent`).

**Cost.** One more connection to each listed writer, when a head is over 30 s old. No rule can tell a cut of 40 s from an outage of 35 s that is followed
by a cut of 5 s, or by a freeze of the whole machine. Such a writer now lapses, if a newcomer is the first to reach the store. Behind a proxy that takes
connections for a machine that has gone, a writer still gets the further 30 s.

**Test.** `newcomer-revives-a-zombie`, `newcomer-lapses-a-suspended-mount`, and both with a real outage in `tools/simulator/src/tests/newcomers.rs`.

**Why no fix is possible** for that writer. It is the only one to use the store in the first 35 s, so a cut and an outage leave the same objects, with the same times. Its own requests fail alike,
and the newcomer starts after both. Every process therefore sees the same in `newcomer-revives-a-zombie`, where `fsync` must fail, and in the test below, where it must succeed.

**Attacked.** A writer that was cut off for 7 s as an outage of 35 s ended did lapse (`a_writer_that_is_briefly_cut_off_as_an_outage_ends_lapses_and_says_so`). Before
this fix it did not. But with one writer, the newcomer and the writer each see the same in both histories, so one of the two rules must give. The fix stays: its lapse is reported, and needs an outage, a newcomer and a cut at once.
