# Two `tarn mount` at once both took one directory (open)

**Found by** a tester of the operator's tools.

**How it showed.** Two volumes were mounted on one directory at the same moment. Both commands succeeded, and only one volume could be reached.
In other tries both commands failed, or the second `tarn umount` failed with `the mount's daemon has died`.

**Cause.** Nothing is held between `mount_point::prepare` and `Mount::attach`, which then takes the uppermost mount on that path for its own. Its control socket and its sentinel go by that mount's number.

**Test.** `rival-mounts-share-a-directory`, which is expected to fail.
