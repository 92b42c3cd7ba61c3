# `sendfile` kept a wrong end after a race

**Found by** a tester.

**How it showed.** A second after a synchronous append had raced with other mounts' truncations, `sendfile` sent zeros that the file never held, or stopped before its end.

**Cause.** That of [the seek](seek-to-the-end-finds-a-size-that-never-was.md).

**Fix.** The same.

**Cost.** None beyond that one's.

**Test.** `sendfile-keeps-a-wrong-end-after-a-race`.
