#!/usr/bin/env bash
# Prints the requests that one busy workspace makes of its store in 40 s, for `tarn-bench replay`.
# The first burst, while the mounts agree to share a lane, is left out. It needs root.
set -euo pipefail
cd "$(dirname "$0")/.."
if [[ ${1-} != --isolated ]]; then
    source scripts/isolate.sh
    isolate 10m "$PWD/scripts/record-busy.sh" --isolated
    exit
fi

log=$TMPDIR/log
RUST_LOG=warn,tarn_served=debug target/release/tarn-bench busy --size small --seconds 47 \
    --scratch "$TMPDIR" >>"$log" 2>&1 || { grep -v tarn_served "$log" >&2 && exit 1; }
# A line ends as in `tarn_served: Put 4096 bucket/volume`. The raw PUTs are the benchmark's own.
awk -F'[ T:Z]+' '/the load begins/ { has_begun = 1 }
    has_begun && /tarn_served/ && $NF !~ /-raw-/ {
        time = $2 * 3600 + $3 * 60 + $4
        if (first == "") first = time
        time = (time - first + 86400) % 86400 - 5
        if (time >= 0 && time < 40) printf "%.4f %s %s\n", time, $(NF - 2), $(NF - 1)
    }' "$log"
