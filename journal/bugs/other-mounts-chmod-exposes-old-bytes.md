# Another mount's `chmod` exposed overwritten bytes

**Found by** a tester of real programs, at f13bc70f.

**How it showed.** A program overwrote a private file and kept it open. After `chmod 644` on another mount, any user there read the old bytes.

**Cause.** A change of attributes committed only what its own mount had staged.

**Fix.** A change that grants anything [recalls the file's write token](../no-success-on-a-loss.md#other-mounts-writes) first.

**Cost.** Such a `chmod` may ask the steward once more, and waits for the writer's commit.

**Tests.** `other-mounts-chmod-exposes-old-bytes`.
