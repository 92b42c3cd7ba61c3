#!/usr/bin/env bash
# Runs all that CI runs, having installed what they need. Real mounts need root, or sudo.
# Each step's output is printed as it ends, and stays in target/steps. The last lines name what has failed.
# shellcheck disable=SC2317 # Its functions are called through `step`.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh
source scripts/isolate.sh
source scripts/steps.sh

# Many are races, and were tuned on a release build. Fewer run at once on fewer cores, and each still has its own time limit.
reproducers() {
    isolate "$(($(nproc) >= 4 ? 60 : 240))m" tests/reproducers/run --only unlisted --pool "$1" target/release/tarn
}

checker() {
    local limit=$1
    shift
    isolate "$limit" target/debug/tarn-checker run --tarn target/debug/tarn "$@"
}

# The lints have a directory of their own, as each build has, so that none waits for another's lock.
lints() { CARGO_TARGET_DIR=target/lint scripts/lint.sh; }
release_build() { step release-build tail cargo build --locked --release; }
test_build() { step test-build tail cargo build --locked --workspace --all-targets; }
waiting_reproducers() { step waiting-reproducers failed_cases reproducers waiting; }

rust_tests() {
    step tests failed_tests isolate 45m cargo nextest run --locked --workspace --profile ci
    step documentation-tests tail cargo test --locked --workspace --doc --quiet
}

require_for_tests
begin_steps

step lints tail lints &
linting=$!
release_build &
building=$!
test_build
# A bare `wait` would hide a step that was killed.
wait "$linting"
wait "$building"
# A build that has failed leaves nothing to test.
has_passed release-build test-build || end_steps

if (($(nproc) >= 16)); then
    # The cases that mostly sleep share a few cores, on which nothing else runs.
    mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
    few=$((${#cores[@]} / 6))
    on_cores "${cores[*]::few}" waiting_reproducers &
    waiting=$!
    on_cores "${cores[*]:few}" rust_tests
    wait "$waiting"
    step busy-reproducers failed_cases reproducers busy
    step checker broken_promises checker 15m
else
    rust_tests
    waiting_reproducers
    step busy-reproducers failed_cases reproducers busy
    # Side by side they would starve each other, which is not the fault that they are about.
    for scenario in calm drafts kills zombie pauses cuts store damage readers variety flags handovers imports blackouts batches logs stalls fast-log runs tables history upgrades replacements; do
        step "checker-$scenario" broken_promises checker 10m --mounts 4 "$scenario"
    done
fi
end_steps
