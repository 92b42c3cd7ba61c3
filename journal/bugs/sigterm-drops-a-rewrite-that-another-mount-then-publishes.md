# SIGTERM dropped a rewrite that another mount then published

**Found by** a tester of the core.

**How it showed.** SIGTERM threw away the rewrite of a secret. Another mount's `chmod` then showed the secret to every user.

**Cause.** A mount that says goodbye is struck off [the register](../register-of-unsaved-writes.md), and it did not announce the rewrites that it had abandoned.

**Fix.** It announces them as losses before it leaves.

**Cost.** Such a file gets no new name or access until it is synced or written afresh, and its volume's steward stays awake until then.

**Test.** `sigterm-drops-a-rewrite-that-another-mount-then-publishes`.
