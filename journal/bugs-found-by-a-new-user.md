# Bugs found by a new user

The commands had tests, on the machine where it was written. So we went through
the operator's guide line by line as a stranger would, and read the commands'
source for ways to lose data. `scripts/test-boot.sh` and `scripts/test-policy.sh` repeat the part that
needs a virtual machine or another store.

## A destroyed volume's mount could damage the next one

All of cleanup rests on "no name is used twice". But writers counted from 1 in every volume, so after
`destroy` and `create` the new `log/1/…` had the old one's names. A steward that was paused while it
deleted garbage would wake and delete confirmed commits; a paused writer would fill a slot with a
segment that nobody can read. This was found by reading. We did not catch a real mount at that instant.

- *A random first writer* needs no state, but makes every id in `status` and the log nine digits long.
- *Never deleting seals* does not stop a deletion, and leaves an object for each crash.
- *One empty object that says how many writers there were*, from which the next volume counts on.

We took the last, and leave it only if some mount did not leave in good order, so that the usual
`destroy` leaves nothing. A write of a mount that did leave, held up in the store for as long as it
takes to destroy, create and mount, could still block the new volume.

That left `destroy` itself. One that was paused while a second finished the job could wake and delete the next
volume. It could swap its marker in again, list the new volume, or delete names that had been used again, the
head among them. A test now stalls it at each request in turn, and lost the whole new volume at the first.

- *A conditional delete of the head* leaves nothing behind, but a store that ignores the condition does so
  silently, and the names of segments would still recur.
- *A deadline* cannot cover a pause between the look at the clock and the request.
- *Never deleting the head* costs a dozen bytes for each name that was ever used.

We took the last. The head now carries the count of writers, always, so the empty object and its special
cases are gone, and so is the late write above. `destroy` tries its swap once, and looks at the head again
between listing and deleting.

## A large, busy volume could not be exported

The snapshot put its unfolded segments in the ordinary cache and read the newest files last. By then
the rest had pushed them out, and the steward had folded and deleted them, so it started again. With
500 MB of 200 kB files, one writer, and a store that took 250 ms, it gave up after 132 s with `it keeps
changing`. It now keeps those segments, and took 16 s. Our first tries, with 10 MB files, showed
nothing, because large chunks leave the cache first. An export must still start again if a sweep
repacks something that it has yet to read, so it now keeps the files whose extents have not changed.

## The daemon waited for itself, in two ways

**Under `x-systemd.automount`** the first access hung. The kernel lets only the automounter's own
process group touch the mount point without waiting, and the daemon called `setsid` before it
mounted. It now does so last. A test had passed that option for as long as there had been a helper,
but with no automounter behind it.

**With its cache behind a symbolic link into the mount**, the daemon opened a file in its own mount.
It could not be unmounted, and when it was killed along with its sentinel, it never finished exiting.
The check now follows links, dangling ones too. It also covers `~/.aws`, which a mount over the home
directory would otherwise have let tenants write, `credential_process` included.

## Smaller things

- `tarn umount` called a paused daemon's mount busy. It was: the command's own `statfs`, sent to see
  whether the daemon was dead, was still waiting in it. It now looks at the process instead.
- A `destroy` during an import deleted its packs, and the import then wrote a head that named them, and
  succeeded. Checking the packs first would still race, so `create` now claims the head before it starts.
- An import copied a file that was being written without a word, half old and half new. It now fails.
- `AWS_CA_BUNDLE` was ignored, and so was a profile's region when the keys were in variables.
- When a source of keys failed, its library swallowed the reason and tried the next.
- Expired keys in variables were reported as a store that does not answer.
- A close could wait 30 s for the store before the log named the object or the error.
- The library for `.env` files expanded `$` in keys, and refused the unit's own example file.
- The daemon inherited its caller's descriptors, so `flock LOCK tarn mount …` kept the lock for good.
- `tarn fsck | head` panicked, and a minimal Debian has no `/etc/bash_completion.d`.

The unit, a reboot with unsynced changes, rotating keys under a live mount, the bucket policy and
the demonstration on a bare Debian all worked at the first try.
