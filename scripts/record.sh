#!/usr/bin/env bash
# Runs `tarn-bench busy` or `fleet`, and prints a minute of its requests for `tarn-bench replay`.
# The first 15 s are left out, since it is still settling. It needs root.
#
#   scripts/record.sh busy --size small >busy.requests
#   scripts/record.sh fleet --small-volumes 500 --used-volumes 200 --resumes-per-minute 600 >storm.requests
set -euo pipefail
cd "$(dirname "$0")/.."
if [[ ${1-} != --isolated ]]; then
    source scripts/isolate.sh
    isolate 20m "$PWD/scripts/record.sh" --isolated "$@"
    exit
fi

log=$TMPDIR/log
RUST_LOG=tarn=info,tarn_served=debug target/release/tarn-bench "${@:2}" --seconds 76 \
    --scratch "$TMPDIR" >>"$log" 2>&1 || { grep -v tarn_served "$log" >&2 && exit 1; }
# A line ends as in `tarn_served: Put 4096 bucket/volume`. The raw PUTs are the benchmark's own.
awk -F'[ T:Z]+' '/the (load|storm) begins/ { has_begun = 1 }
    has_begun && /tarn_served/ && $NF !~ /-raw-/ {
        time = $2 * 3600 + $3 * 60 + $4
        if (first == "") first = time
        time = (time - first + 86400) % 86400 - 15
        if (time >= 0 && time < 60) printf "%.4f %s %s\n", time, $(NF - 2), $(NF - 1)
    }' "$log"
