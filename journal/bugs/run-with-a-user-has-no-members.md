# A run with `--user` had no members

**Found by** a tester of the clients.

**How it showed.** Under tarn run --user (the manual's first example) no process counts as a member, so every close waits for the store, with no warning (50 files: 3.1 s, was 0.09 s).

**Cause.** An earlier fix admitted another user's process only below one that has both the maker's user and the tag. But only the command takes the tag, just before it changes its user.

**Fix.** A process that carries the tag and descends from the maker is a member too.

**Cost.** None.

**Test.** `run-with-a-user-has-no-members`.
