# A line end in a key was called an outage

**Found by** a tester of real programs.

**How it showed.** With a CR or newline after an access key, a session token or a region, commands say "the store is not answering", blame the endpoint and exit with 7, though they have sent nothing.

**Cause.** No request could be built with it, which was retried and reported as a failure of transport.

**Fix.** Keys, regions and endpoints that begin or end with white space are refused by name, before any request.

**Cost.** None.

**Test.** `line-end-in-a-key-is-called-an-outage`.
