# A Unix socket's reset looked like an end of file across a run

**Found by** a reading of the relay, at f13bc70f.

**How it showed.** A server closed without reading a request. The member read an end of file, where the host gives `ECONNRESET`.

**Cause.** A Unix socket is reset only by being closed with bytes unread, and the keeper had read them all.

**Fix.** The keeper leaves the last byte in its socket until the other side has read all. The first attempt also reset a member whose peer had merely not read yet, once both had shut their sockets for writing.
The seeded test found that.

**Cost.** Bytes on a Unix stream are copied out twice, and each such stream takes two more descriptors in the keeper.

**Test.** `run-is-like-the-host`.
