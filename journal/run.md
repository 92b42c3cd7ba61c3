# How `tarn run` stands between a command and its caller

**The problem.** Closes one after another each wait for the store, which puts the floor of the main job at 19 s. [A batch](batches.md) spares them the wait, but
can announce a file that a crash then loses. A run holds what the command says instead. It has to be fit for a login shell, or nobody could
start a whole workspace with it. This entry is about processes, terminals and descriptors; [the network](run-network.md) has its own.

## Two processes

One process cannot both exit when the command does, as the caller expects, and go on holding the gate for what `nohup` leaves behind. So a front
stands in for the command, and a keeper holds the gate. A pid namespace would end all members at a stroke, but pids would then differ inside and out.
Both processes are subreapers instead, and whichever survives walks `/proc`.

## The terminal

| Question | Options | Choice |
| --- | --- | --- |
| Who leads the inner session? | The command: its group is then orphaned, and the kernel discards ^Z. A third process. | The keeper. The front reads the keys, because only it is subject to the caller's job control. |
| When is the keyboard taken? | Always: a pager after `\|` loses its keys. Never in a pipeline: a password prompt hangs. | In a pipeline the command starts in the background of its own terminal, and its SIGTTIN asks for the keyboard. |
| Where does a signal to the front go? | The kernel does not say whether it was sent to the process or its group. | With no terminal the command stays in the caller's group, which is exact. With one, signals that end programs go to the group. |

Three guesses were wrong.

- We copied the terminal's modes once, at the start. A job started with `&` got those of the shell's line editor, and ^D did nothing after `fg`. They are copied again when the keyboard is first taken.
- We waited for the command's own SIGTTIN. `timeout` ignores it, so its child stayed stopped. An idle child of the keeper now sits in the command's group, and stops with it.
- To avoid `\r\r\n` while the outer terminal was not raw, we switched the inner one's processing off. A program that prompts would save that mode and restore it later.
  The relay now drops the extra return, which needs no state.

## Descriptors

A file on the same mount is inherited as it is, since the daemon holds back its readers; through a pipe it could not be sought or locked. Read-only
descriptors are too, so input is never read ahead. Inherited descriptors share their flags with the caller, so none is made non-blocking: a thread writes them.
Files on other filesystems were at first all relayed, so `flock 9` locked a pipe and excluded nobody. Passing them on would leak silently, so above descriptor 2 they are refused.
A relayed socket has `SO_LINGER` 0 until it ends cleanly, so even a killed keeper leaves a reset and not an end of file.

Without the privilege for a network namespace a run is refused. Falling back to durable closes would be as safe, but a platform would hardly notice
one warning, and everything would be many times slower.

In an outage, `timeout 5 tarn run …` would kill the command and then wait for ever for the last barrier. Giving up at a second signal was no use, since `timeout` sends two at once. So the front
waits 5 s more. A hang-up does not start that wait, or an outage at logout would kill what `nohup` had left.

## Figures

Release build without LTO, on a machine with a load of 70 to 170 on 32 cores, so these are upper bounds. The store took 20 to 80 ms.

| Medians | No wrapper | `tarn batch` | `tarn run` |
| --- | --- | --- | --- |
| A byte through `cat` and back, nothing pending: pipes; a terminal (1,000 each) | 0.02; 0.04 ms | the same | 0.17; 0.23 ms (p99 1.5; 3.1) |
| `echo`, to its first byte (100, alternately) | 1.8 ms | 6.6 ms | 15 ms |
| `echo`, to the exit status | 2.0 ms | 8.1 ms | 18 ms |
| 1 GiB through a pipe, nothing pending (one run) | 2,600 MB/s | 2,600 | 440 |
| 512 MiB while files are being closed (one run) | | | 137 MB/s |

The exit first took 41.5 ms. Closing the network's packet socket waits for RCU, and the front waits for the keeper. Not waiting would have left the mount
busy after the exit, and a zombie in containers with no init. For a while the keeper sent that socket into a Unix socket that held itself, for the kernel's collector
to close. That gave the 18 ms, but it was a trick. Four raw sockets now see the same packets, and close at once. On a busy machine, `true` took 36.1 ms with the trick
and 36.5 with them (medians of 100, alternately). A TCP echo within a run took 10.7, 10.6 and 12.8 µs before, and 11.7, 15.7 and 13.2 after: the kernel clones a packet before a raw socket's filter sees it.

## Git's hook

It is set by `GIT_CONFIG_COUNT`, for every repository. Confining it to the mount by `includeIf` needs a file that every user in the run can read and none can replace, and
elsewhere the hook only answers "look at everything". The cache of untracked files is on too, or git would list every directory. Its price is
a warning from a git outside any run, on a mount at another path. The answers were right in 60 random rounds over two such mounts.
