# An agent that no mount depends on

**The problem.** A platform had to choose a port and a metrics port for every mount, scrape each, poll for lapses, and run as root whatever asks
for a mount. A CSI plugin cannot be the daemons' parent either: restarting its pod kills them.

## What it is

| Option | Verdict |
| --- | --- |
| One process serves every volume | Not built. A panic aborts, and would take every tenant down. Keys would share an address space. |
| The agent is the daemons' parent, and holds their descriptors | Not built. Its restart must then hand all of them over, and a kill loses them. |
| **The agent runs `tarn mount` and `tarn umount`, and watches** | Chosen. There is still one way to mount, and the agent has no code for stopping. |

The price is a socket call and one more `exec`. With 20 new forks each way, alternately, on the 20 to 80 ms store, a mount took a median of 130 ms
by itself (worst 181) and 141 ms through the agent (worst 187). The machine was busy, with a load of about 75 on 32 cores.

## Finding the mounts again

The mount table does not say who asked for a mount, and a daemon that is paused or dead cannot be asked. So each mount has a record beside the
socket, written before the command starts. An agent that is killed just then leaves a record with no mount yet, which its successor must not take for
stale. So the record is locked with `flock`, and the command gets that descriptor as its standard input. The lock thus lasts exactly as long as the
work, whoever dies, and also puts rival requests for one directory in order.

## Lapses and metrics

A thread for each mount asks for the sample that `tarn top` uses, once a second. Having daemons push their lapses would be prompter, but metrics need the
samples anyway, and asking works with a daemon of any release. `revivals` shows a lapse that came and went between two samples. With 100 idle mounts the agent used
1.6% of a core and 8 MB, and a scrape was 6 MB in 27 ms. The mount table is read only when a daemon has changed, since reading it for each sample would be quadratic.

We guessed that the metrics library writes labels as they are, as the daemon's own port had assumed. It escapes them, so a quote in a volume's name had been escaped twice.

## Shutting down

`KillMode=process` spares the daemons at a restart, but also at shutdown, until the network has gone. So a second unit runs `tarn agent stop-mounts` before that. At first this only
sent SIGTERM, and `scripts/test-boot.sh` found the volume still mounted after a reboot. That machine's Linux 6.1 has no `SO_PEERPIDFD`, so no signal was sent. It now detaches each mount too.

## What the group can have root do

Passing a caller's flags and environment on would make every member root:

| By | What stops it |
| --- | --- |
| Mounting over `/etc` | Members mount only directly in a directory of root's. Checking that the caller owns the mount point would race with a rename of its parent. |
| `--log-file`, `--pid-file`, `--cache-dir` | The options are typed, and these are root's alone. |
| `LD_PRELOAD`, `credential_process`, or a token file sent to the member's own endpoint | A list of variables, none of which names a file or a host. The endpoint is the agent's. |
| Giving no keys, and getting root's profile or the machine's role | Keys are required. Even root's request gets the role only by asking for it, so that a driver which finds no secret fails. |
| Forging a volume's id, to poison the shared cache | Each member has a cache of its own. |

A root daemon still parses what the member's volume holds, and dials the addresses in its head. That is why the group is off by default, and is meant for a service.
