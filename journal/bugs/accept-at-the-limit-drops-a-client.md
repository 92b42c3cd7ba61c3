# A Unix server at its limit of descriptors lost a client with each `EMFILE`

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** A server that ran out of descriptors got only some of 100 requests.

**Cause.** The keeper accepted for the member, and dropped the connection if the member had no room for it.

**Fix.** The keeper first gives the member a placeholder, then accepts, and puts the connection in its place. Keeping the connection for the next call would have hidden it from `poll`. An `accept` whose descriptor has come to name another listener now gives `EBADF`.

**Cost.** Each accept hands over two descriptors. A client that cannot be relayed now shows as one that has left.

**Test.** `accept-at-the-limit-drops-a-client`.
