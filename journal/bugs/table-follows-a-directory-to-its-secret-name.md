# A table followed a directory to its secret name

**Found by** a tester of the clients.

**How it showed.** Another user's table lists new files of a directory that has been moved to a secret name below a 0711 directory.

**Cause.** Any record of an inode was taken for proof that the audience had given its name, and a move leaves the record.

**Fix.** A table remembers the name under which it published each directory, and that name must still lead there.

**Cost.** None.

**Test.** `table-follows-a-directory-to-its-secret-name`.
