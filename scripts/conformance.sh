#!/usr/bin/env bash
# Runs other people's test suites on real mounts, having installed them. Needs root, or sudo.
#
#     scripts/conformance.sh [SUITE...]
#
# A suite is a file in scripts/conformance/. Each gets a new volume with two mounts, in $HERE and
# $THERE, which `tarn fsck --data` must find sound afterwards. Logs go to target/conformance/.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh
source scripts/isolate.sh

suites=("$@")
((${#suites[@]})) || suites=(pjdfstest fsx fio dbench stress-ng cpython)

require cc:build-essential fusermount3:fuse3 /usr/include/sys/acl.h:libacl1-dev fio:fio \
    dbench:dbench stress-ng:stress-ng /usr/lib/python3.11/test/test_os.py:libpython3.11-testsuite
require_crate pjdfstest@0.2.2
require_crate fsx@0.3.2
cargo build --locked

# stress-ng would drop the machine's caches, and its `sync` would wait for everybody's mounts.
confine() {
    for settings in /proc/sys /sys; do
        mount --bind -o ro "$settings" "$settings"
    done
    cc -shared -fPIC -o "$TMPDIR/sync.so" -x c - <<'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
void sync(void) { int mount = open(getenv("HERE"), O_RDONLY); syncfs(mount); close(mount); }
END
    LD_PRELOAD=$TMPDIR/sync.so "$@"
}

# Runs in a temporary directory and namespaces of its own.
run_suite() {
    local suite=$PWD/scripts/conformance/$1.sh volume=s3://bucket/volume
    PATH=$PWD/target/debug:$PATH
    cd "$TMPDIR"
    export AWS_ACCESS_KEY_ID=tarn AWS_SECRET_ACCESS_KEY=tarn-secret AWS_REGION=us-east-1
    export AWS_ALLOW_HTTP=true HERE=$PWD/here THERE=$PWD/there
    read -r _ _ AWS_ENDPOINT_URL \
        < <(tarn store --dir store --listen 127.0.0.1:0 --no-sync --latency-ms "${LATENCY_MS:-0}")
    export AWS_ENDPOINT_URL
    tarn create $volume
    for mount in "$HERE" "$THERE"; do
        mkdir "$mount"
        tarn mount $volume "$mount" --listen 127.0.0.1:0 --cache-size 0 --log-file log
    done
    trap 'cat log' EXIT
    unshare --mount bash -euc 'confine "$@"' - bash -euo pipefail "$suite"
    tarn umount "$HERE"
    tarn umount "$THERE"
    tarn fsck $volume --data
}
export -f confine run_suite

mkdir -p target/conformance
status=0
for suite in "${suites[@]}"; do
    log=target/conformance/$suite.log started=$SECONDS
    if isolate 30m bash -euo pipefail -c "run_suite $suite" >"$log" 2>&1; then
        echo "$suite passed in $((SECONDS - started)) s"
    else
        tail -n 40 "$log"
        echo "$suite FAILED: see $log"
        status=1
    fi
done
exit $status
