# What a busy workspace runs out of

**Problem.** [The last figures](busy-workspace-on-32-cores.md) left five times the load falling behind for no known reason, and overload unmeasured.

The machine was an idle virtual one of 32 cores, and every answer was right. The build was dbbe7357 with [the change of 63237839](hot-files.md#replacing), which has since been removed, and without the fix below.
Each command is `tarn-bench busy --size small --hashed-names --drop-backlog --warm-up 2 --seconds 7` with the options shown. A cell lists every run. Rows of ten mounts or fewer ran four at a time, on eight cores each.

## The targets

| Load | Options | Measured | Target | |
| --- | --- | --- | --- | --- |
| The design load: p99, ms | `--round-trip 2` | 111, and in runs 104 | 125 | met |
| Five times that, with no kernel | `--load 5 --round-trip 2 --direct` | 115 | | |
| Five times, with no delay | `--load 5` | 3,918, and in runs 4,184 | 150 | **missed**: [one machine's cores](#through-the-kernel), it seems |
| Ten times, with no kernel or delay | `--load 10 --direct` | 4,851 | 200 | **missed**: [the steward's thread](#with-no-kernel) |
| One mount with 1,040 operations and 240 renames a second | `--mounts 6 --load 0.24 --hot-mount 10 --round-trip 2` | 108; 111, and in runs 74; 87 | 200 | met |
| One file overwritten 300 times a second, 1 ms apart: p99 of a write | `--mounts 10 --load 0.001 --hot overwrite --hot-writes 300 --round-trip 1` | 171; 189 | 250 | met |
| The same, 2 ms apart | | 245; 251; 257; 263 | 250 | **just missed**: [ten turns and a PUT](hot-files.md#overwriting) |
| The same replaced, 1 ms apart; 2 ms, at dbbe7357 itself | `--hot replace` | 353; 434, and 2,039; 2,367 | 250 | **missed**: [a round trip for each turn](hot-files.md#replacing) |
| Offered 10 and 20 times the load: operations a second | `--direct --load 10,20` | 11,861 with a new steward; 10,592 with none | 80% of the ceiling, and one steward | **missed**: probably by [a bug](#the-steward-did-not-hear-its-own-mount) that has since been mended |
| Offered 8 times, through the kernel | `--load 8` | 9,796, with one steward, where the most was 10,151 | the same | met |
| A silent steward among 25: the longest call, s | `--event pause --steward --pause 5 --seconds 10 --round-trip 2` | 2.4, and in runs 2.6, with one new steward | 3 | met |
| Among 256 | the same with `--direct --mounts 256` and no delay | none: it had not ended in the 60 s that we gave it, set-up included | 6 | last measured as 3.1 |

The ceiling with no kernel lies between 13,000 and 26,000 a second, so 10,592 is at most 81% of it.

## What is full

We read each thread's time on a core and in line for one from `schedstat`, over 2 s of the load. Cells are percent of one core.

| Load | Done a second | The steward's thread: running, and in line | Its busiest link thread | A mount's daemon, ms an operation | The machine, % busy |
| --- | --- | --- | --- | --- | --- |
| 5, no kernel, 2 ms | 12,958, all | 65 and 1 | under 40 | 0.5 | 33 |
| 10, no kernel | 11,861 | **94** and 0 | 36 | 0.7 | 33 |
| 20, no kernel | 10,592 | **95** and 0 | 34 | 1.1 | 43 |
| 3, 2 ms | 7,805, all | 48 and 18 | under 29 | 1.7 | 63 |
| 4 | 9,360 | 48 and **47** | under 29 | 1.7 | 64 |
| 5 | 10,151 | 47 and **26** | under 21 | 1.6 | 69 |

### With no kernel

The steward's one thread is full first. It takes 50 µs an operation at five times the load, and 80 to 90 when it is behind. At 50 it would be full at 20,000 a second, so **ten times the load needs a cheaper steward**, on any number of machines.
Its profile under overload, on three shared cores, has no single peak: 21% goes on deciding grants, 21% on the excerpts and batches that go ahead of them, and 21% on taking in what has been stored.

### Through the kernel

The volume stops near 10,000 a second, with the steward's thread running for only half of the time. It spends much of the rest waiting for a core, though a third of the machine is idle: on average 18 to 54 threads were in line.
A fifth of all samples were in `finish_task_switch` and `_raw_spin_unlock_irqrestore`, which we take for the cost of waking threads on a virtual machine. Each wait for a core lengthens a round trip, and renames queue first: at four times the load, 3,422 threads were in `do_renameat2`.
The same load with no kernel keeps up, 2 ms apart. So the limit seems to be 25 kernels' worth of wake-ups on one machine. We have not shown that by giving the steward cores of its own.

## The steward did not hear its own mount

Overloaded stewards still stood aside, saying that their own mount was stuck. A log of that moment showed that the mount had not been heard for 3 s, with 345 recalls unanswered, while the steward's queue had no lag.

A busy steward has one thread, and the task that listens to its own mount runs there too. The steward waited only when its queue was empty, and otherwise tokio interrupts a task once in 128 calls, each of which took a whole slice of events.
That mount stores the shared lane, so for seconds the steward also learnt of nothing that had become durable.

A busy steward now yields between slices. With 25 mounts offered six times the load on three cores, none of four runs changed steward, where one of six overloaded runs had before. That is too few to show much.
**It gained no throughput there:** 4,280 and 3,865 operations a second, against 4,160 and 4,189 in turn. Earlier runs had suggested a quarter, but the machine's other load had changed between them.
Those cores were full. **It has not been measured where only the steward's thread is**, as in the table.

**Test.** `a_busy_steward_lets_the_other_tasks_on_its_thread_run_between_two_slices`.

## Runs and cached mounts

**Runs keep up wherever other programs did**, in the rows above and at three times the load, with a p99 of 102 ms. At five times they did 9,333 a second against 10,151.

**Cached mounts lower the ceiling.** In runs at three times the load they did 3,846 a second of 7,800, and changed steward once, with the machine 41% busy. 4,719 threads were in `do_renameat2`.
One hot cached mount now keeps up, but with a p99 of 145 and 525 ms, all of it in renames.

We had guessed that a run's rename waits for the store at its second try. In a trace of a lighter load, none of 688 did. But 140 of them were answered with `ESTALE` and started again, so that their source's name could be withdrawn (`fuse/src/names/restarts.rs`).
Each of those takes the mount's lock on renames twice, and that is about half of the loss. With `--mounts 4 --load 0.08 --hot-mount 28 --round-trip 2` on three cores, cached mounts did 974 and 995 operations a second.
With the restarts taken out, which is not safe, they did 1,119 and 1,156, and runs on other mounts 1,310. We have not traced the rest.

## What separate machines should answer

1. **Do 25 mounts keep up with five times the load, at a p99 under 150 ms, when each has cores of its own?** The steward's thread should be about 65% busy.
2. **Offered twice their ceiling, do they do 80% of it, with one steward?**
3. **Does a silent steward among 256 real mounts cost at most 6 s, and one change?**

That takes a store, a first worker of 8 cores for the steward, and 12 more of 4, with two mounts each. On the store, and then on each worker, with its index and `AWS_ACCESS_KEY_ID=tarn AWS_SECRET_ACCESS_KEY=tarn-secret AWS_REGION=us-east-1`:

    tarn store --no-sync --listen 0.0.0.0:9000 --dir /var/tmp/store

    busy() { port=$1; shift; tarn-bench busy --size small --hashed-names --drop-backlog --seconds 15 \
        --hosts 13 --worker "$INDEX" --rendezvous "$FIRST_IP:$port" --endpoint "http://$STORE_IP:9000" "$@"; }
    busy 7000 --load 3,4,5,7 --target tarn,run
    busy 7001 --load 14
    busy 7002 --mounts 256 --event pause --steward --pause 5

The second takes twice the highest load that the first has kept up with. *New stewards* are counted only on the first host, so read the others' logs too.
