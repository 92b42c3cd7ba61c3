# A cleanup that the store refused blamed its silence

**Found by** a tester of cleanup, as a lead.

**How it showed.** With keys that may not delete, a purge said that the store "did not answer". It and `tarn gc` exited with 1, and not 5.

**Cause.** A steward says only whether a collection has succeeded.

**Fix.** A command whose collection has failed reports the store's last refusal of its own requests, if there was one. It still cannot tell why another mount's steward failed.

**Cost.** None.

**Test.** `refused-cleanup-blames-silence`.
