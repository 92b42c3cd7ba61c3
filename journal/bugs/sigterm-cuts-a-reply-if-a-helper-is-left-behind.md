# SIGTERM cut a reply if a helper was left behind

**Found by** a tester of the fixes to commands and runs.

**How it showed.** After SIGTERM, a run that leaves a helper behind resets a peer that is still reading its finished upload, and exits with 125.

**Cause.** After [a fix](program-left-behind-cuts-a-finished-upload-short.md) the status waited for peers, but the front heard of that only once the helper had closed its output.

**Fix.** With members left, those reports begin at once.

**Cost.** None.

**Test.** `sigterm-cuts-a-reply-if-a-helper-is-left-behind`.
