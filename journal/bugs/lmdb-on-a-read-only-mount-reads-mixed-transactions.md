# LMDB on a read-only mount reads mixed transactions

**Found by** a tester of the clients.

**How it showed.** A second mount with `--read-only` does not refuse an LMDB database that another mount is using. One read transaction there silently gives missing keys or later transactions' values.

**Cause.** Its case has what was read.

**Still open.** No fix was tried.

**Test.** `lmdb-on-a-read-only-mount-reads-mixed-transactions`, which is expected to fail.
