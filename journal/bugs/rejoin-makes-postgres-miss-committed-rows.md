# A rejoin made PostgreSQL miss committed rows

**Found by** a tester of the clients.

**How it showed.** After a 34 s pause of a --rejoin mount, a PostgreSQL session silently counts 1,130 of 10,000 committed rows, since SEEK_END works on its failing descriptor.

**Cause.** The lapse dropped the writes that had extended the table, and `lseek` gave the saved size.

**Fix.** That of [the same bug after a kill](restart-makes-postgres-drop-committed-rows.md).

**Cost.** The same.

**Test.** `rejoin-makes-postgres-miss-committed-rows` needs PostgreSQL. `rejoin-shows-a-server-its-file-without-its-writes` does not.

**Changed tests.** Three in `rejoin.rs` asserted the rule that this replaces: the process that had lost a write read the saved bytes. Each now asserts `EIO` there, and keeps its old assertion too.
In `without_the_flag_a_lapse_is_for_good` and `new_descriptors_work_and_old_ones_only_if_they_have_lost_nothing`, another program makes that read. In `a_descriptor_that_has_read_what_a_lapse_takes_back_reads_no_more` it follows a failed close.
