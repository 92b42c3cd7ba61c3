# Two `tarn mount` at once both took one directory

**Found by** a tester of the operator's tools.

**How it showed.** Two volumes were mounted on one directory at the same moment. Both commands succeeded, and only one volume could be reached.
In other tries both commands failed, or the second `tarn umount` failed with `the mount's daemon has died`.

**Cause.** Nothing is held between `mount_point::prepare` and `Mount::attach`, which then takes the uppermost mount on that path for its own. Its control socket and its sentinel go by that mount's number.

**Fix.** The directory's [lock](rival-umounts-remove-the-mount-beneath.md) is held from the check until the new mount has its control socket.

**Cost.** As there.

**Test.** `rival-mounts-share-a-directory`, and `rivals-clear-one-dead-mount`.

**Attacked.** Both cases fail on 0c457dc2 and hold at 36ff6e0c. 24 volumes were mounted and unmounted at once, three times each, without a failure. The lock's own faults are [told with it](rival-umounts-remove-the-mount-beneath.md).
