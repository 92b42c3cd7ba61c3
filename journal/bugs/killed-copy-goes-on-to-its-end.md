# A killed `cp` went on to the end of its copy

**Found by** a tester of the clients.

**How it showed.** `cp` ended 34 s after `SIGKILL`, having copied 120 MiB over a slow link.

**Cause.** The kernel waits for a request that has been read, and one COPY_FILE_RANGE can be for nearly 4 GiB.

**Fix.** The copy looks at its caller after each MiB, and ends with a short count if that is being killed. A limit on its time would have given healthy calls short counts too.

**Cost.** One read of `/proc` for each MiB.

**Test.** `killed-copy-goes-on-to-its-end`.
