# A paused cleanup deleted a rolled-back volume's files

**Found by** a tester of cleanup, at f13bc70f.

**How it showed.** A daemon was paused just after it had listed the pins. The volume was rolled back to a snapshot, which was then deleted. The daemon woke, and deleted the volume's index.

**Cause.** It found the listed pin gone and listed again, but passed over the fences in the second listing.

**Fix.** Both listings go through `Pins::list_for`, which heeds fences.

**Test.** `paused-cleanup-deletes-a-rolled-back-volumes-files`.
