# A detach needs keys that may delete

**Found by** a tester of the fixes. **A fix caused it.**

**How it showed.** With keys that may not delete, `tarn detach` copied everything and then failed.

**Cause.** It could not delete [the empty copy that warns a purge](slow-detach-brings-a-purged-secret-back.md).

**Fix.** It goes on. Once the copies are adopted, that one is an unused hint.

**Test.** `detach-needs-keys-that-may-delete`.
