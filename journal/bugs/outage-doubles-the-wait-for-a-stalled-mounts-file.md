# Outage doubles the wait for a stalled mount's file

**Found by** a tester of the core.

**How it showed.** A rename waits for a stalled mount's unsaved file, during an outage that ends within the deadline. It returns only after about a minute.

**Cause.** The stalled mount's 30 s do not run during the outage, and `have_saved` waits patiently once the store is back.

**What failed.** A check of the call's age in that wait. It was the call's lookups that had waited out the outage, and the RENAME came with a fresh deadline.

**Fix.** If a lookup has taken over 2 s, and its thread then asks for a rename, a link or a change of attributes in the same system call, that request counts from the lookup's start (`fuse/src/dispatch/slow_paths.rs`).
A wait for another mount's writes ends at the call's deadline if an outage has used some of its time.

**Cost.** Such a call gives `EIO` at 40 s, though the stalled mount might have come back later. A caller that cannot be inspected still waits for the whole minute.

**Test.** `outage-doubles-the-wait-for-a-stalled-mounts-file`.
