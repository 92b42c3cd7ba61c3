# A lock was freed before the writes that were kept from an outage

**Found by** a tester who was checking the promises, at f13bc70f.

**How it showed.** `flock guard command` ended in an outage. The next holder read the old file, and the command's bytes landed afterwards.

**Cause.** The unlock waited only for what had been committed, and so raced with the release that had kept the writes.

**Fix.** The end of an exclusive lock first commits every file whose last close has failed unheard.

**Cost.** After an outage, an unlock also waits for other programs' kept writes.

**Tests.** `lock-is-freed-before-writes-kept-from-an-outage`.
