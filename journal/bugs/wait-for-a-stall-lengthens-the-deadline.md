# A call that had waited for a stalled mount got 40 s more in an outage

**Cause.** A call's [one deadline](calls-wait-beyond-40-s.md) counted only once some wait had lasted 40 s by itself, since age alone does not show an outage.

**Fix.** A wait that outlasts the longest stall, 30 s, shows one too (`coordination/src/mount/patience.rs`). So up to 10 s of earlier waits count, wherever they were spent.

**Not chosen.** Adding up a call's waits. Many are in the adapter, and a long upload's would let any hiccup fail it.

**Cost.** A call that is over 10 s old can be failed by an outage of 30 to 40 s, which it used to outlast.

**Test.** `wait-for-a-stall-lengthens-the-deadline`.
