# Listing 40,000 volumes

**The problem.** A control plane could not ask which volumes a bucket has, which are mounted, or which are a template's forks.

| Option | Cost for 40,000, at 50 ms a request |
| --- | --- |
| List every key, and pick out the heads | Computed: 2 s for each object that the average volume has, since pages are serial. It still gives no state. |
| Keep a catalogue object | Not built. Every mount would write outside its volume's prefix, which a worker's policy forbids, and older volumes would be missing. |
| List with a delimiter, and then read the heads | Computed: 2 s for the pages, and then 7.8 s with 256 reads at once. |
| **The same, with the pages ahead of the heads in one queue** | Measured: 9.3, 9.6 and 10.4 s, with 6 s of processor time. |

The roofline is 7.3 s, which is 40,000 reads at the 5,500 a second that S3 allows a prefix. We measured on the 20 to 80 ms store with `--shared-limit`, on 40,000 copies of one
fork's head, and checked every line. The machine had a load of about 80 on 32 cores.

A volume may be named under another's prefix. Looking there takes a listing and a read for each of a volume's directories, so it needs `--nested`.

`--forks` goes by the pins of the volume and its snapshots, and does not filter the whole list. That takes two reads for each fork, whatever the bucket holds, and finds forks in other buckets.

`--sizes` reads each index and lists each prefix, as `tarn status` does for one volume, but with no deadline. Heads, pins and the
names of snapshots used to be in nobody's count. A test now compares the sum with the bucket, to the byte.
