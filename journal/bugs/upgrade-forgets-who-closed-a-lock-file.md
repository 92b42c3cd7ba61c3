# An heir did not know who had closed a file

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** A crash undid git's renaming of a `.lock` file, or ld's `chmod +x`, after it had returned.

**Cause.** A node's record in the estate lacked the thread that had closed the file.

**Fix.** The record has it. The code that makes the record now names every field of a node.

**Cost.** A durable close renews its node's record.

**Test.** `upgrade-forgets-who-closed-a-lock-file`.
