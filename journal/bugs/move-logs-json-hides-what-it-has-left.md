# The JSON of move-log hid what it had left

**Found by** a tester of the operator's tools.

**How it showed.** A volume left a fast log that was down and still held a secret. With `--json`, the report was that of a clean move.

**Cause.** Only the text said that the old log may hold files' bytes.

**Fix.** The JSON has `old_log_may_hold_data`.

**Cost.** None.

**Test.** `move-logs-json-hides-what-it-has-left`.
