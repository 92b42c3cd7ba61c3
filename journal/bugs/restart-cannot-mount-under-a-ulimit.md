# `--restart` could not mount under a `ulimit`

**Found by** a tester, as a lead.

**How it showed.** With `ulimit -f` at 1 GB it gave "File too large", and with `ulimit -v` at 4 GB "Cannot allocate memory".

**Cause.** The estate was always a sparse file of 4 GiB, mapped whole.

**Fix.** It is no larger than the limit on files, or an eighth of that on addresses. An heir takes its size from the file.

**Cost.** Under such a limit, a daemon has too much state to be replaced sooner.

**Test.** `restart-cannot-mount-under-a-ulimit`.
