# A rejoin made PostgreSQL miss committed rows

**Found by** a tester of the clients.

**How it showed.** After a 34 s pause of a --rejoin mount, a PostgreSQL session silently counts 1,130 of 10,000 committed rows, since SEEK_END works on its failing descriptor.

**Cause.** The lapse dropped the writes that had extended the table, and `lseek` gave the saved size.

**Fix.** That of [the same bug after a kill](restart-makes-postgres-drop-committed-rows.md).

**Cost.** The same.

**Test.** `rejoin-makes-postgres-miss-committed-rows` needs PostgreSQL. `rejoin-shows-a-server-its-file-without-its-writes` does not.
