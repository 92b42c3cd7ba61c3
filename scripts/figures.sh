#!/usr/bin/env bash
# Measures the main job and real tools at length on one machine. docs/benchmarks.md gives a shorter
# series, whose commands are in journal/figures-of-0.2.0.md.
#
#     scripts/figures.sh                 # everything: seven hours on an idle machine of 8 cores
#     scripts/figures.sh --small         # a rehearsal on a small workspace, which rewrites nothing
#
# It has three steps, which can be named instead, so that several machines can share the work:
#
#     prepare    builds HEAD and the two earlier commits into .tools/figures, and installs JuiceFS
#     PART...    measures for about 20 minutes, and saves in .tools/figures/results (or --results DIR)
#     report     merges whatever has been saved, prints the tables, and draws the plots beside the results.
#                It rewrites those tables of docs/benchmarks.md that have a marker
#
# Within a part the filesystems take turns. `scripts/figures.sh parts` lists them all:
#
#     p99.1 to p99.17        the main job beside 4370cc6, six times on each of 1, 5 and 25 mounts
#     others.1 to others.3   the main job beside a local disk, JuiceFS, 790fec7, a batch and a fast log
#     warm                   cold rounds against warm ones, also when the working set is all new
#     projects, files        real tools on real projects; system calls on generated files
#     installers             git clone, npm ci and pip install; then the main job with no store latency
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/isolate.sh
source scripts/require.sh

home=$PWD/.tools/figures
previous=$home/tarn-4370cc6 first=$home/tarn-790fec7
parts=(p99.{1..17} others.{1..3} warm projects files installers)
results=$home/results small=false

prepare() {
    require cc:build-essential make:make git:git npm:npm /usr/share/doc/python3-venv:python3-venv
    scripts/install-peers.sh
    mkdir -p "$home"
    for binary in "$previous" "$first"; do
        [[ -x $binary ]] || build_earlier "${binary##*-}"
    done
    cargo build --release --locked --package tarn --package tarn-bench
    # The results take their commit from the binary's name.
    local commit
    commit=$(git describe --always --dirty --abbrev=7 --exclude='*')
    install target/release/tarn "$home/tarn-$commit"
    ln --symbolic --force "tarn-$commit" "$home/tarn"
    install target/release/tarn-bench "$home"
}

build_earlier() {
    local source=$home/source
    rm -rf "$source" && mkdir "$source"
    # With the commit's own dates, cargo would take the other commit's crates to be up to date.
    git archive "$1" | tar --extract --touch --directory "$source"
    cargo build --release --locked --package tarn --manifest-path "$source/Cargo.toml" --target-dir target/earlier
    install target/earlier/release/tarn "$home/tarn-$1"
    rm -rf "$source"
}

# bench NAME ARGUMENT...: runs tarn-bench, and saves its figures as NAME.json. The report pools all
# the files whose names agree up to the first dot. A failure is reported there, and stops nothing else.
bench() {
    local command=("$home/tarn-bench" "${@:2}" --tarn "$(realpath "$home/tarn")" --json "$results/$1.json")
    if $small; then command+=(--size small); fi
    echo "== $1 (at $SECONDS s)"
    # shellcheck disable=SC2016 # The variable is the one that `isolate` sets.
    TMPDIR=${TMPDIR:-/var/tmp} isolate 1h sh -c '"$@" --scratch "$TMPDIR"' - "${command[@]}" \
        &>"$results/$1.log" || echo "It failed: see $results/$1.log" >&2
}

# tools PART ROW...: the two slow filesystems get one run each.
tools() {
    bench "tools.$1" tools "${@:2}" --target tarn,baseline,disk --baseline "$previous" --runs "$runs"
    bench "tools.$1-slow" tools "${@:2}" --target baseline,juicefs --baseline "$first" --runs 1
}

measure() {
    local resumes=6 runs=3 installers=(git-clone npm-ci pip-install) installer target
    if $small; then resumes=1 runs=1; fi
    mkdir -p "$results"
    case $1 in
    p99.*) bench "$1" resume --target tarn,baseline --baseline "$previous" --resumes $resumes --cold-only ;;
    others.*)
        bench "$1" resume --target disk,tarn,fast-log,batch,baseline,juicefs --baseline "$first" --resumes 1 --cold-only
        ;;
    warm)
        bench warm resume --resumes $runs
        bench drift resume --resumes $runs --drift 100
        ;;
    projects)
        tools projects git-status rg eslint pytest import-pandas cargo-build
        ;;
    files) tools files stat walk small-reads scattered ;;
    installers)
        bench tools.installers tools "${installers[@]}" --target disk,batch --runs $runs
        # These spend minutes waiting for one PUT after another, so they do not disturb each other.
        for installer in "${installers[@]}"; do
            for target in tarn,fast-log juicefs; do
                bench "tools.$installer-${target%,*}" tools "$installer" --target $target --runs 1 &
            done
        done
        wait
        bench instant resume --instant-store --mounts 1 --target tarn,disk --resumes $resumes
        ;;
    *) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
    esac
}

report() {
    local into=(--document docs/benchmarks.md --plots "$results")
    if $small; then into=(--plots "$results"); fi
    "$home/tarn-bench" report "$results" "${into[@]}"
}

while [[ ${1-} =~ ^--(small|results)$ ]]; do
    case $1 in
    --small) small=true results=$home/rehearsal parts=(p99.1 others.1 warm) ;;
    --results) results=$(realpath --canonicalize-missing "$2") && shift ;;
    esac
    shift
done
(($#)) || set -- prepare "${parts[@]}" report
for step; do
    case $step in
    prepare | report) "$step" ;;
    parts) printf '%s\n' "${parts[@]}" ;;
    *) measure "$step" ;;
    esac
done
