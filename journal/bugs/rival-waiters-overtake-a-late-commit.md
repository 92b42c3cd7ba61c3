# Calls that wait for a late commit let each other go early

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** While the upload of an unmapped file was held, one of eight closes of other files returned. A crash then kept that stamp and lost the stores. One close alone waited. Another mount's calls returned early too, with the old bytes.

**Cause.** `WriteCalls::is_outlasting_call` tries to take a mutex. Waiters on two threads each see the other's try, and take the release to be held up by a `write`. One call on another mount is enough, since it asks again each second. A build that makes those tries one at a time does not show it. The waits came with [the fix for late commits](last-unmapping-commits-late.md).

**Fix.** Those that hold the mutex or wait for it are counted, and a waiter reads that count.

**Cost.** None, but [a mount without a store](late-commit-without-a-store-holds-up-other-mounts.md) now holds the others up for the whole 40 s.

**Test.** `rival-waiters-overtake-a-late-commit`.

**Attacked.** The case fails on eea4a4d9. Two mounts copied each other's files straight after 919 unmappings, and none was stale.
