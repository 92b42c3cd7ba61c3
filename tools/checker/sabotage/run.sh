#!/bin/bash
# Shows that the checker can fail: builds HEAD with each patch here, which breaks the promise that
# its name starts with, and expects the verdict on that promise to be BROKEN, or else the lines that
# the patch `Expects`. Needs root. With --check it builds nothing, and only makes sure that each patch
# still applies to the working tree.
#
#     tools/checker/sabotage/run.sh [--check] [PATCH...]
set -euo pipefail

only_checks=false
if [[ ${1:-} == --check ]]; then
    only_checks=true
    shift
fi
here=$(dirname "$(realpath "$0")")
mapfile -t patches < <(if (($#)); then realpath "$@"; else ls "$here"/*.patch; fi)
cd "$here/../../.."
work=$PWD/target/sabotage

if $only_checks; then
    stale=0
    for patch in "${patches[@]}"; do
        if ! patch --dry-run --force --quiet --strip 1 <"$patch"; then
            echo "STALE   $patch"
            stale=1
        fi
    done
    exit $stale
fi

cargo build --quiet --package tarn-checker
rm -rf "$work/source" "$work/evidence"
mkdir -p "$work/source" "$work/evidence"
git archive HEAD | tar --extract --touch --directory "$work/source"

for patch in "${patches[@]}"; do
    name=$(basename "$patch" .patch)
    (
        cd "$work/source"
        patch --quiet --strip 1 <"$patch"
        cargo build --quiet --package tarn --target-dir "$work/build"
        patch --quiet --strip 1 --reverse <"$patch"
    )
    cp --remove-destination "$work/build/debug/tarn" "$work/$name"
    target/debug/tarn-checker run "$(sed -n 's/^Scenario: //p' "$patch")" --tarn "$work/$name" \
        --evidence "$work/evidence/$name" >"$work/evidence/$name.txt" &
done
wait

was_caught() {
    local verdict=$work/evidence/$2.txt line
    grep -q '^Expects: ' "$1" || grep -E "^BROKEN +(A )?${2%%-*}[. ]" "$verdict" || return
    while read -r line; do
        tr -s ' ' <"$verdict" | grep -F "$line" || return
    done < <(sed -n 's/^Expects: //p' "$1")
}

missed=0
for patch in "${patches[@]}"; do
    name=$(basename "$patch" .patch)
    echo "$name: $(head -n 1 "$patch")"
    if ! was_caught "$patch" "$name"; then
        echo "MISSED; see $work/evidence/$name.txt"
        missed=1
    fi
done
exit $missed
