# Snapshots and forks

Platforms start workspaces from a prebuilt template. Every object but the head is immutable, so a fork need only be a new head that names
the same runs. The hard part is deletion: the parent's steward deletes what it no longer uses, and may be a zombie when it does.

None of the rejected designs below was built, so they have reasons and no numbers.

## Where to record what is needed

- **In the parent's head.** One compare-and-swap would order everything. But 10,000 forks would contend for one object, and each swap by
  an outsider deposes the steward.
- **With the steward**, which would fold on request and record the result. A paused or crashed volume has none. Nor does a steward know of every confirmed
  close, since a mount reports its slot only after `close` has returned.
- **In one object for each fork**, which is what we chose. The forker writes its pin and then reads the head again. The deleter commits
  its head and then lists the pins. One of them must see the other, and no clock is involved.

A volume that is never forked should not pay for that listing, and an older build must not delete without it. One mark in the head does both, since
it also raises the format. The mark changes neither the revision nor the nonce, so a steward whose swap it has spoilt takes it over and stays in office.

## A fork pins only its parent

SlateDB has a fork of a fork pin every ancestor. That needs a hand-over, and a listing is no snapshot: a deleter can miss the new pin on one page,
and the old one, by then deleted, on the next. We let a destroyed volume stay *retired* while it has pins, and keep its own pin until then. Forking
costs the same at any depth. The price is that space returns a whole fork at a time, and that a retired volume's URL stays taken.

A snapshot could have been a second kind of pin, with the same hand-over to its forks. As a fork with a name it needs no rules of its own, and the pins of
its 10,000 forks lie under its prefix, where the template's steward does not look when it deletes. The name is a pointer, so that it can be used again while the old
snapshot's forks live.

## What a pin holds

A list of objects would grow with the volume. A pin therefore names the runs, and the deleter finds the packs. Our first idea was to read only the pack table,
but a writer that dies can leave places in a pack that never entered it. So the deleter scans the pinned index, once for each distinct base and term, and only if it
is about to delete a pack. Pins with one base share a digest in their names, so only one of them is read.

## Relatives have one volume id

Checksums cover the volume id, so inherited frames are valid only under the parent's. Two things had relied on that id being unique. The disk cache
would have confused two siblings' segments, so its key now holds the fork id of the object's owner; that is also how siblings share their base. And a mount that slept
through a `destroy` would have joined the next fork at its URL, so a store refuses a head with another fork id than the first that it saw.

## What it takes

These are from a debug build on the local store with its default latency, on a machine with a load average of 100 to 200.

| | seconds |
| --- | --- |
| A snapshot or a fork of a paused volume, or a fork of a snapshot (12 runs) | 0.32 to 0.49 |
| A snapshot under twelve writers on two mounts, at first (6 runs, load 200) | 1.07 to 1.76 |
| The same, reading 64 segments at once and beside the claim (6 runs, load 110) | 0.83 to 1.13 |

The last two rows were not timed alternately, so part of that gain may be the machine's. The target of one second and a fixed number of requests is missed under full load, because
the command reads the unfolded lanes itself.

Whether the main job on a fork is within 1.1 times that on its parent is not yet known. With one mount, on a machine with a load average of 250 to 400, a cold round took 35.3, 35.3 and 34.7 s on
a fork of a snapshot, and 29.1 and 33.2 s on a plain volume, before both attempts ran out of time. To repeat it, give `tarn-bench resume` a `--tarn` script that turns
`create` into `create`, `snapshot` and `fork`, and the real binary as `--baseline`.

The protocol was reasoned out first, and the model was written beside the code, before either landed. Neither the model nor the simulator found a flaw in it.
