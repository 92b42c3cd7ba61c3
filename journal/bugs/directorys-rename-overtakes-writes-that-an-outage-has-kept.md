# A directory's rename overtook writes that an outage had kept

**Found by** a tester of the clients. It shows on f13bc70f too.

**How it showed.** An outage failed the close at a generator's exit. The script swapped that file's directory for the old one, synced both and removed the old one. A crash during the upload then left neither version.

**Cause.** A directory's rename looked only for lost writes, and its fsync saved only what had been committed.

**Fix.** Both first wait for the release of each handle whose close an outage has failed unheard, as [a run's barrier](run-tells-of-work-that-an-outage-has-kept.md) does.

**What is left.** Not while another process still has that descriptor, or on another mount.

**Cost.** After such an outage they wait for all of the mount's kept writes, wherever those are, and give `EIO` after 40 s.

**Test.** `directorys-rename-overtakes-writes-that-an-outage-has-kept`.

**Attacked.** The wait takes in unrelated directories, and fails behind a slow upload (`kept-writes-fail-an-unrelated-directorys-calls`). That is open, and the fix stays, since it loses nothing.
