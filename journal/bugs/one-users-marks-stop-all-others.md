# One user's marks stopped all others

**Found by** a tester of the store's rules and of permissions.

**How it showed.** One user can take all of a volume's marks, and keep them with no directory left, so that nobody else can use `tarn rebuildable`.

**Cause.** A volume's 1,024 marks were counted for all users together.

**Fix.** Each user has [a share](../shares.md).

**Cost.** In a directory with over 1,024 marks, a mount of f13bc70f ignores the rest, so its closes below them are durable.

**Test.** `one-users-marks-stop-all-others`.
