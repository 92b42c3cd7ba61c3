# A restore gives a group's file to another group

**Found by** a tester of the operator's tools.

**How it showed.** A member of a team restored a colleague's file of mode 0660. It came back with that mode and the caller's own group, and with no warning.

**Cause.** Owner and group were set in one call. If that was refused both were passed over, and the group's rights were set all the same. An export had the same mistake.

**Fix.** The group is then tried alone. If that is refused too, the group and the others each get only what both had, so that a mode such as 0604 keeps its group out too. A directory that keeps its group keeps its set-group-id bit. A restore reports each file that has changed hands.

**Cost.** An export that cannot keep a group turns 0664 into 0644. One by a user other than root still succeeds, as it does when it drops a set-user-id bit.

**Test.** `restore-gives-a-groups-file-to-another-group`.
