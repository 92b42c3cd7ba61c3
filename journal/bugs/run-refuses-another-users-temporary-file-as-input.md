# A run refused another user's temporary file as input

**Found by** an independent tester of the fix for killed runs.

**How it showed.** It gave 125, and ran nothing.

**Cause.** The read-only copy that now stands in for such an input was opened with the user's rights.

**Fix.** If that is refused, a file of up to 256 MiB is copied into memory.

**Test.** `run-refuses-another-users-temporary-file-as-input`.
