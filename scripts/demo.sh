#!/usr/bin/env bash
# Builds Tarn, starts a store and three mounts of a sample workspace, and runs the main job.
# On a terminal it then gives you a shell among the mounts. Everything is removed at the end.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh

require cc:build-essential make:make git:git fusermount3:fuse3
if [[ ! -c /dev/fuse ]]; then
    echo "Error: there is no /dev/fuse" >&2
    echo "Hint: run 'modprobe fuse', or give a container --device /dev/fuse --cap-add SYS_ADMIN." >&2
    exit 1
fi
cargo build --release --package tarn --package tarn-bench
PATH="$(realpath "${CARGO_TARGET_DIR:-target}/release"):$PATH"

demo=$(mktemp -d /var/tmp/tarn-demo-XXXXXX)
volume=s3://demo/workspace
mounted=()
store=

clean_up() {
    cd /
    for name in "${mounted[@]}"; do
        grep -q " $demo/$name " /proc/mounts || continue
        timeout 60 tarn umount "$demo/$name" && continue
        kill -KILL "$(<"$demo/.state/$name.pid")" || true
        fusermount3 -uz "$demo/$name" || true
    done
    if [[ $store ]]; then
        kill "$store" && wait "$store" || true
    fi
    rm -rf --one-file-system "$demo"
}
trap clean_up EXIT

heading() { printf '\n== %s\n' "$*"; }
show() {
    echo "\$ $*"
    bash -c "$*"
}

cd "$demo"
mkdir .state
heading "Starting a local S3 store, whose every request takes 20 to 80 ms"
export AWS_ACCESS_KEY_ID=tarn AWS_SECRET_ACCESS_KEY=tarn-secret AWS_REGION=us-east-1
export AWS_ALLOW_HTTP=true
unset AWS_SESSION_TOKEN
mkfifo .state/greeting
# In a session of its own, so that Ctrl-C leaves it running for the mounts' last writes.
setsid tarn store --dir .state/store --listen 127.0.0.1:0 >.state/greeting 2>.state/store.log &
store=$!
exec 3<.state/greeting
read -r _ _ AWS_ENDPOINT_URL <&3 || { cat .state/store.log >&2 && exit 1; }
export AWS_ENDPOINT_URL
echo "$AWS_ENDPOINT_URL"

heading "Importing a sample workspace, and mounting it three times"
tarn-bench workspace --size small .state/source
show "tarn create $volume --from .state/source"
# The last flag lets the demo run in a container, and before Linux 6.18.
for name in editor builder tester; do
    mkdir "$name"
    mounted+=("$name")
    show "tarn mount $volume $name --cache-dir .state/$name --pid-file .state/$name.pid" \
        --log-file .state/tarn.log --best-effort
done

heading "Each mount is a process with its own cache, and sees the others' work at once"
show "sed -i 's/REVISION 0/REVISION 42/' editor/src/program0/program.h"
show "make -C builder -j8 --silent build/program0/run"
show "tester/build/program0/run | grep 'revision 42'"
show "git -C tester status --short"

heading "Each close waits for the store. In a run only the output does, so 'saved' is as true"
# shellcheck disable=SC2016 # The script expands these itself.
echo 'mkdir -p "$1"; for n in {1..100}; do echo "$n" >"$1/$n"; done; echo saved' >fill.sh
export TIMEFORMAT='%2R s'
show "time bash fill.sh editor/build/plain"
targets=tarn,run
if ! show "time tarn run editor -- bash fill.sh editor/build/gated"; then
    echo "(This machine allows no run.)"
    targets=tarn
fi

heading "The main job, at its small size: resume a paused workspace on five cold mounts"
tarn-bench resume --size small --mounts 5 --resumes 1 --target "$targets" \
    --endpoint "$AWS_ENDPOINT_URL" --bucket demo

if [[ -t 0 && -t 1 ]]; then
    heading "Your turn"
    cat <<TEXT
editor/, builder/ and tester/ are the same volume. Try:

    echo hello > editor/note && cat tester/note
    tarn status $volume
    tarn run builder -- git clone builder builder/clone
    kill -9 \$(cat .state/editor.pid); cat builder/note

Type 'exit' to unmount and clean up.
TEXT
    PS1='tarn-demo \W \$ ' bash --norc -i || true
else
    heading "Run this on a terminal to get a shell among the mounts"
fi
