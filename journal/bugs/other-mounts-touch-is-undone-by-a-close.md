# A close undid another mount's `touch`

**Found by** a tester who was checking the promises, at f13bc70f.

**How it showed.** One mount set a file's time after its last write on another. The writer's close replaced that time with the present.

**Cause.** The change reached only its own mount's staged writes.

**Fix.** A change to any time but the present [recalls the write token](../no-success-on-a-loss.md#other-mounts-writes) first.

**Cost.** Such a call waits for the writer's commit. After a second that is made even in the middle of a rewrite, as for any other mount's change.

**Tests.** `other-mounts-touch-is-undone-by-a-close`.
