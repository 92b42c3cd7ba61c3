# A run could write to its standard input unheld

**Found by** a reading of the code.

**How it showed.** With `<>FILE`, a member's writes to descriptor 0 went straight to that file.

**Cause.** The descriptor was passed as it was, so that the caller would share its position.

**Fix.** Members get a read-only copy at the same position, and the caller gets the position back at the end.

**Test.** `a_file_that_is_its_input_cannot_be_written`, in `crates/tarn/tests/run/descriptors.rs`.
