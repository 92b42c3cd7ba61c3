# A watch missed events if its recipient used the mount

**Found by** a developer, by reading.

**How it showed.** A watch that was sent to another process missed the changes from its time in the socket, if that process made a request before the next sweep.

**Cause.** A process that has made a request was taken to have added its watches just then.

**Fix.** A watch is no newer than the last GETATTR of its node, since adding one sends that.

**What is left.** A recipient that looks at every one of the watched inodes before it is found still passes for their maker.

**Cost.** A look at the clock for each GETATTR.

**Test.** `watch-whose-recipient-uses-the-mount-misses-events`.
