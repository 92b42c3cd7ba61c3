# An env-file with a byte order mark was refused

**Found by** a tester of real programs.

**How it showed.** An fstab mount whose env-file was saved with a byte order mark fails with "a line is not of the form NAME=VALUE", which names no line, though every line looks right.

**Cause.** The mark was read as part of the first name.

**Fix.** It is skipped. A comment may begin with `;`, as for systemd, a tab may follow `export`, and an error gives its line's number.

**Cost.** None.

**Test.** `env-file-with-a-byte-order-mark-is-refused`.
