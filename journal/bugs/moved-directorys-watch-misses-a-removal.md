# A moved directory's watch missed a removal

**Found by** a tester of real programs.

**How it showed.** A watch on a directory never hears of a file's removal, if the other mount then moves that directory and this mount gives its old name to a file.

**Cause.** The record still had the directory at the name that a file had taken. So the replay's path led to the file, and `make_way_to` saw no need for another.

**Fix.** Whatever shows the kernel a file at a name takes that name from any directory in the record.

**Cost.** One more look at that record for each lookup or creation of a file.

**Test.** `moved-directorys-watch-misses-a-removal`.
