# A destroyed URL keeps what its import sent

**Found by** a tester of the operator's tools.

**How it showed.** `tarn destroy` succeeded beside `tarn create --from`. The import failed at its end, and left what it had sent since, under a URL that `tarn list` did not show.

**Cause.** A copy and a detach sweep up after themselves in that case, and `create` did not.

**Fix.** It does, once it finds that its claim has gone.

**Cost.** A failed import takes a few more requests.

**What is left.** By the code, the objects stay if the import is killed first or fails in another way, and so do the packs that a fork writes for a crashed parent. Another `tarn destroy` deletes them.

**Test.** `destroyed-url-keeps-what-its-import-sent`.

**Attacked.** The sweep replaces the marker, which fails a `create` that has begun meanwhile (`import-that-sweeps-up-fails-the-next-create`). That is open. The fix stays, since nothing is lost and the leak was worse.
