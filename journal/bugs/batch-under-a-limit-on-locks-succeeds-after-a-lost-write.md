# A batch under a limit on locks succeeded after a lost write

**Found by** a tester of the clients.

**How it showed.** With any finite hard `ulimit -x`, as from `LimitLOCKS=` or limits.conf, `tarn batch` exits with 0 and no warning although its command's write was lost. So does `tarn run`.

**Cause.** The command could not take the tag, so the batch answered for nobody.

**Fix.** A batch [answers for its maker's descendants](nested-batches-succeed-after-a-lost-write.md).

**Cost.** None.

**Test.** `batch-under-a-limit-on-locks-succeeds-after-a-lost-write`.
