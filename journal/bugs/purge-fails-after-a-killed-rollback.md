# Purges that fail on objects of an epoch that has not ended

**Found by** a tester of the operator's tools.

**How it shows.** The first purge after a killed rollback fails. So does every purge of a volume under which a destroyed volume's PUT has landed, until it has had more stewards than that had.

**Cause.** Cleanup spares an object whose epoch is not over, and a purge reports it. A rollback writes under the next epoch without committing that, and a new volume's epochs begin again.

**Fix.** A purge that finds such an object raises the paused head to its epoch, and goes round once more. To carry the epoch through a destroy would have changed the marker, which earlier releases read. To delete the object outright could hit a later steward's of that name.

**Tests.** `purge-fails-after-a-killed-rollback`, `late-put-of-a-destroyed-volume-fails-the-next-ones-purges`.
