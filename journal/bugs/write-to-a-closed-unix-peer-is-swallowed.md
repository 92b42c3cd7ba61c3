# A write to a Unix peer that had closed succeeded in a run

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** A logger lost one record each time its server closed an idle connection.

**Cause.** The relay passed the peer's close on only as an end of file, and learnt the rest from its own next write.

**Fix.** The relay watches for the peer's refusal of writes, by a close, a `shutdown` or a reset, and passes it on at once.

**Cost.** One more descriptor in the keeper for each Unix stream.

**Test.** `write-to-a-closed-unix-peer-is-swallowed`.
