# An observer outside `tarn run`

## The problem

A run promises that nobody outside learns of a close that a crash could take back. A leak is open for one PUT, about 30 ms, and does harm only if every
copy of the close dies within it. Random kills would hardly ever show one.

## Choices

- **A run for each channel.** In one run that used them all, a blocking `connect` or `kill` would wait for the store, and so cover for the next channel's leak.
- **Kills within outages.** Nothing written since the outage began can be durable, so the window is seconds long. The judge also accuses a word that arrives during the
  outage, which needs no kill at all.
- **A run is recorded as a batch**, since its success promises the same. The older rules on contents, names and zombies then apply to its files unchanged.
- **Only positive signs count.** A lock that has gone may mean that its holder died. So the program unlocks a byte for each file, and the observer reads where the rest begins.
- **Rarer channels are reproducers** (`leaks.py`): one close, one second of outage, and one way to tell.

## Checking the checker

Before outsiders were made to wait, `runs` found 177 leaks through the volume, and none by any other channel. Then each deliberate bug got one run of `runs`, on a very busy machine:

| What was not held | Leaks found |
| --- | --- |
| The terminal | 21 |
| Pipes | stdout 20, stderr 23, the descriptor 20, and 33 through the second run's stdout |
| The status | 41 |
| Open connections | TCP out 25, TCP in 22, Unix in 26 |
| Connecting; signals; Unix sockets outside | 26; 23; 13 |
| Datagrams | UDP 20, DNS 21 |
| Outsiders' calls | 37, by twelve signs. A mapping on another mount was not among them, though two earlier runs with no such rule had each caught it six times. |
| inotify; `tarn watch` | 12; 7 |
| A run that has only read | 7 |
| The end of a silent run | 40 violations of "a lapse ends a run" |

No bug made an unrelated channel leak. Watches on *another* mount have never been seen to leak, since they are fed only durable batches, and no sabotage changes that.

## What it found

- [An accepted connection could be dropped](bugs/closing-a-listener-drops-what-it-accepted.md).
- About 80 probes of rarer channels found three leaks that were not yet documented as such or were worth closing: `listen` on a Unix socket, `getcwd`, and a descriptor in a datagram. The last is open.
- Thirty scripts were run inside and outside a run and compared, and forty things were typed at a terminal. git, ssh and its agent, npm, pip, make, vim, gdb and Java were the same.
  A lock on an inherited file excluded nobody, and such a file is now refused. The other differences are in [the known issues](../docs/known-issues.md#inside-a-run) and [the network's limits](../crates/gate/README.md#the-network).

## Where it was wrong

- The observer stopped looking ten seconds after a run began, and then accused longer runs of never telling of their last file. It now waits for the program's word that it has finished.
- A run's program is killed at a lapse, and so can tear its line of the history, to which the next writer's was joined. Each line now begins with its newline.
