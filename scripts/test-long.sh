#!/usr/bin/env bash
# Runs the tests that are too long for scripts/test.sh, which installs most of what they need.
#
#     scripts/test-long.sh [open] [upgrades] [large] [hostile] [model] [mirror] [simulation] [random] [stores] [policy] [container] [kubernetes] [boot] [releases] [conformance]
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/isolate.sh
source scripts/releases.sh
source scripts/require.sh

parts=("$@")
((${#parts[@]})) || parts=(open upgrades large hostile model mirror simulation random stores policy container kubernetes boot releases conformance)
tests=(cargo nextest run --locked --workspace --profile long)

cargo build --locked --workspace --all-targets
for part in "${parts[@]}"; do
    case $part in
    open) # The reproducers that are expected to fail, of which none may break, and the long ones.
        cargo build --locked --release
        require /usr/lib/postgresql:postgresql runc:runc jq:jq
        require_azurite
        require_releases
        isolate 90m tests/reproducers/run --only listed target/release/tarn
        ;;
    upgrades) # Some subjects' reproducers, with their daemons upgraded between each two steps.
        cargo build --locked --release
        isolate 60m tests/reproducers/run --upgrades --only unlisted target/release/tarn \
            tests/reproducers/cases/{databases,git,locks,moved-directories,names,permissions,preload,watches}/*.py
        ;;
    large) # A file of 30 GB, a thousand crashes, fifty upgrades and kills, and the watchers that come from npm.
        isolate 90m "${tests[@]}" --run-ignored only --success-output final \
            -E 'package(=tarn) and not binary(=hostile) and not binary(=azure)'
        ;;
    hostile) # Two at a time, since each can take gigabytes of memory and disk.
        isolate 120m "${tests[@]}" --run-ignored only --success-output final --test hostile --test-threads 4
        ;;
    model)
        cargo run --locked -p tarn-model -- --large
        ;;
    mirror)
        TARN_SEEDS=0..200000 cargo test --locked -p tarn-mirror --test seeds
        ;;
    simulation)
        cargo run --locked --profile simulation -p tarn-simulator -- \
            run 100000 --from 5000000 --threads "$(nproc)"
        cargo run --locked --profile simulation -p tarn-simulator -- \
            run 20000 --from 6000000 --threads "$(nproc)" --fast-log
        cargo run --locked --profile simulation -p tarn-simulator -- \
            run 20000 --from 7000000 --threads "$(nproc)" --drafts
        ;;
    random)
        seq 0 39 | isolate 60m xargs --max-procs $(($(nproc) / 4 + 1)) -I SEED \
            env TARN_TEST_SEED=SEED "${tests[@]}" --test posix random::
        ;;
    stores | policy | container | kubernetes | boot | releases)
        "scripts/test-$part.sh"
        ;;
    conformance)
        scripts/conformance.sh
        ;;
    *)
        echo "There is no part called $part." >&2
        exit 2
        ;;
    esac
done
