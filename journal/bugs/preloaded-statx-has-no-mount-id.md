# The preloaded `statx` gave no mount id

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** `stx_mnt_id` was 0, and the mask lacked its bit.

**Cause.** The kernel gives that field unasked, and the library left it out.

**Fix.** The library asks `statmount` for it.

**Cost.** One more system call for each `statx` that the library answers.

**Test.** `preloaded-statx-has-no-mount-id`.
