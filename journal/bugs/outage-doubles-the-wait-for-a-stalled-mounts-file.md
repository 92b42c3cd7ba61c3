# Outage doubles the wait for a stalled mount's file

**Found by** a tester of the core.

**How it showed.** A rename waits for a stalled mount's unsaved file, during an outage that ends within the deadline. It returns only after about a minute.

**Cause.** The stalled mount's 30 s do not run during the outage, and `have_saved` waits patiently once the store is back.

**Still open.** One attempt failed.

**Test.** `outage-doubles-the-wait-for-a-stalled-mounts-file`, which is expected to fail.
