# A `tarn destroy` that was repeated at the wrong endpoint left the fast log

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in d5c9b5c2.

**How it showed.** One run was interrupted. The next had the wrong `TARN_LOG_ENDPOINT_URL`, found an empty bucket, and succeeded. Files' bytes stayed in the real log.

**Cause.** Only the first run checked the log's anchor. To a later one, a log that had been deleted and one that was elsewhere looked the same.

**Fix.** The retired head says that its log is yet to be emptied, and while it does, a log that lists as empty is an error. The anchor is deleted only after that
mark has been cleared. Heads that earlier versions retired have no mark, and are finished as before. `tarn move-log --remove --accept-loss` gives up a log that is lost in between.

**Cost.** Format 5, which a head has only between those two steps, so an earlier version cannot finish such a run. One more PUT, listing and deletion, and two more reads.
A run that is interrupted just after it has cleared the mark, and repeated at the wrong endpoint, leaves the anchor, which is empty.

**Test.** `destroy-repeated-at-the-wrong-endpoint` and `destroy-interrupted-at-every-step`.

**Attacked.** Three runs at once, and a lost reply to each of the first six writes in turn, with and without a fork: all finished, and left the log empty.
The anchor that can stay was [dealt with later](destroy-leaves-the-logs-anchor.md).
