# `truncate` and `chown` gave `EIO` for a change that they had made

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 6a636669.

**How it showed.** An outage began just before a `truncate` or a `chown` of a file that another mount had open. The call failed after 40 s, and yet every mount later saw the change.

**Cause.** Both calls make their change, [wait for the other mounts' kernels](truncate-outruns-other-mounts-mappings.md), and then read the attributes again for their reply. The wait gave up quietly at the deadline, but that read failed.

**Fix.** If it does, the reply shows the attributes that the change itself returned. Other mounts' read leases have ended by then, or this mount has been suspended and the change is an unsaved one like any other.

**Cost.** None.

**Test.** `outage-fails-a-truncation-that-it-has-made`.

**Attacked.** A truncation that lengthens the file holds too. A mount that is cut off alone for the whole 40 s now reports success for a `chown` that its lapse then takes back, as it already did for `truncate`.
It cannot tell that from an outage of all. It refuses writes afterwards, and an `fsync` of the truncated file gave `EIO`.
