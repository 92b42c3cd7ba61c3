# An untraced daemon took any user for an administrator

**Found by** a tester of the store's rules and of permissions.

**How it showed.** Under a daemon that may not trace, a user who enters a user namespace rewrites root's set-user-id file and keeps its bit, and lists `trusted.` attributes.

**Cause.** A user namespace that could not be read counted as the daemon's own.

**Fix.** It counts only if its `uid_map`, which anybody may read, equals the daemon's. If that cannot be read either, the caller has no such right. Where the daemon has no `/proc` of its own, the request must be root's, as before.

**Cost.** None.

**Test.** `untraced-daemon-takes-any-user-for-an-administrator`.
