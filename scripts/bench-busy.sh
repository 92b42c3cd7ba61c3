#!/usr/bin/env bash
# Runs rows of the busy workspace's table (docs/benchmarks.md) on 25 network namespaces, and prints
# one line for each. Times are milliseconds.
#
#     scripts/bench-busy.sh                           # every row, in a quarter of an hour
#     scripts/bench-busy.sh plain x5 steward-leave
#     TARN=../old/target/release/tarn DURATION=60 scripts/bench-busy.sh plain
#
# x5 is five times the load, and x5-loopback the same with no delay and a single host.
set -euo pipefail
scripts=$(dirname "$(realpath "$0")")
source "$scripts/require.sh"
require jq:jq

rows=("$@")
((${#rows[@]})) || rows=(
    plain overlap append overwrite replace fsyncs x4 x5 x5-loopback heavy-tail join
    {writer,steward}-{leave,kill,pause,cut,cut_peers}
)
# shellcheck disable=SC2016 # These are jq's variables.
summary='
    def figure($name; $statistic; $scale):
        first(.figures[] | select(.row == $name)) | (.[$statistic] // empty) * $scale | round / $scale;
    def p99($name): figure($name; "p99"; 1);
    def show($words; values): [values] | select(length > 0) | "\($words) \(join("/"))";
    [
        show("stall"; figure("longest stall after the event"; "max"; 1)),
        show("backlog"; figure("from the event until the backlog was gone"; "max"; 10) * 1000)
    ] as $event | if $event != [] then $event else [
        show("p99 all"; p99("every operation")),
        show("metadata"; figure("metadata changes"; "p99"; 10)),
        show("close/fsync/PUT"; p99("create, write, close", "open, append, fsync", "raw PUT, meanwhile")),
        show("hot"; p99("write the hot file", "read the hot file")),
        show("worst"; figure("every operation"; "max"; 1)),
        show("last tenth"; p99("those due in the last tenth")),
        show("PUTs"; figure("PUTs"; "p50"; 1)),
        show("cores"; figure("processor of the first mount", "processor of each other mount"; "p50"; 100))
    ] end + [
        show("% busy/stolen"; figure("processors busy on the first host", "stolen from the first host"; "p50"; 1))
    ] + [.error // empty] | join(", ")'

results=$(mktemp -d)
trap 'rm -rf "$results"' EXIT
status=0
for row in "${rows[@]}"; do
    network=() load=() seconds=${DURATION:-30}
    case $row in
    plain) ;;
    overlap) load=(--overlap-fsyncs) ;;
    append | overwrite | replace) load=(--hot "$row") ;;
    fsyncs) load=(--fsyncs 7500) ;;
    x[0-9]*-loopback) load=(--load "${row//[^0-9.]/}") network=(--hosts 1 --round-trip 0) ;;
    x[0-9]*) load=(--load "${row#x}") ;;
    heavy-tail) network=(--store-flag --tail-rate=0.05) ;;
    join) load=(--event join) ;;
    writer-* | steward-*)
        event=${row#*-}
        load=(--event "${event%_peers}" --pause $((seconds / 3)))
        [[ $row == steward-* ]] && load+=(--steward)
        [[ $row == *_peers ]] && network=(--cut peers)
        ;;
    *)
        echo "There is no row called $row." >&2
        exit 2
        ;;
    esac
    if ! "$scripts/bench-hosts.sh" "${network[@]}" busy --size small --seconds "$seconds" \
        "${load[@]}" ${TARN:+--tarn "$TARN"} --json "$results/$row.json" &>"$results/log"; then
        status=1
        grep -v "another worker failed" "$results/log" | tail -n 5 >&2
    fi
    [[ -e $results/$row.json ]] && echo "$row: $(jq --raw-output "$summary" "$results/$row.json")"
done
exit "$status"
