# A detached fork could be purged only once

**Found by** a tester of the fixes.

**How it showed.** Once a purge had deleted an adopted object, every later purge failed, and `tarn destroy` left an empty object.

**Cause.** [A purge's plugs](late-put-brings-a-purged-secret-back.md). Reads and deletions of an adopted object go to `adopted/`, but its plug went to the plain key.

**Fix.** An adopted object gets no plug.

**What is left.** A detach's own PUT that lands late is not kept out.

**Test.** `detached-fork-can-be-purged-only-once`.
