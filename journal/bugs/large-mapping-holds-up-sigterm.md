# In an outage, a program's faults kept a daemon from ending

**How it showed.** A program kept storing to a mapping of 66 MiB. In 6 runs of 11, the daemon was still there 105 s after SIGTERM.

**Cause.** A daemon that is stopping has the kernel write pages back and drop them, which waits for those that a fault has locked. The kernel asks for such a page several times,
and each request had 40 s of its own, to spare its program `SIGBUS`.

**Fix.** Once the daemon is stopping, requests for pages share one deadline, as [write-backs](outage-loses-revoked-stores.md) do. The daemon now ends after 40 s.

**Cost.** In an outage, such a program gets its `SIGBUS` sooner. It would get one anyway when the daemon ended.

**Test.** `large-mapping-holds-up-sigterm`.
