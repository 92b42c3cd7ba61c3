# Another mount's `chown` gave overwritten bytes away

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** The new owner or group read a secret that had been overwritten 3 s earlier, and a capability landed on the old bytes.

**Cause.** As for [`chmod`](other-mounts-chmod-exposes-old-bytes.md).

**Fix.** Each [recalls the file's write token](../no-success-on-a-loss.md#other-mounts-writes) first. If that changes the bytes, set-id bits and capabilities are cleared, as the later commit used to clear them.

**Cost.** As for `chmod`. Set-id bits are now cleared even if the writer was root.

**Tests.** `other-mounts-chown-gives-away-old-bytes`. `commit-keeps-set-uid-and-capabilities` and `chmod-lets-a-rewrite-keep-later-privileges` caught a first version that kept the privileges.
