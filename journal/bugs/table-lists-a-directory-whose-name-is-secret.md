# A table listed a directory whose name was secret

**Found by** a tester of the store's rules and of permissions.

**How it showed.** Any user can list what lies below a directory of mode 0711, with sizes, owners and times, without knowing the names that lead there.

**Cause.** A request names its directory by inode number, and only the right to search its ancestors was checked.

**Fix.** Each step down from the audience's root must be one that its table has already, or be out of a directory that it may list.

**Cost.** A program whose working directory is below such a name makes real calls, until one of its user's has walked there by name.

**Test.** `table-lists-a-directory-whose-name-is-secret`.
