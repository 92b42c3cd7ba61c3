# Does the larger fleet hold on separate machines?

One machine of 32 cores left these questions open.

1. **Where is a busy workspace's ceiling with hashed names?** Ten times the load needs [some 35 cores for the mounts alone](fan-out.md#the-renames). It takes 25 small machines and a store.
2. **What is the main job's p99 on packed workers, with one killed every 30 s,** by default and under `tarn run`? A round's mounts must be on different workers, and a kill must leave most rounds alone. That takes about a dozen workers.
3. **Do the promises hold with 256 real mounts of a million files, which die in bursts?** So many have only been simulated. The same dozen will do.
4. **Can forks start at 30,000 a minute?** That was [extrapolated](many-forks.md#starts) to 45 cores without the stores. The same dozen will do.
