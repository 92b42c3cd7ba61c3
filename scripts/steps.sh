# shellcheck shell=bash
# Sourced by scripts/test.sh. Steps may run side by side, and one that fails does not stop the rest.

steps=target/steps

begin_steps() {
    rm -rf "$steps" target/failed
    mkdir -p "$steps"
}

# step NAME EXPLAIN COMMAND...: runs a command. If it fails, the function EXPLAIN picks the reasons from its output.
step() {
    local name=$1 explain=$2 began=$SECONDS verdict=passed log=$steps/$1.log
    shift 2
    "$@" &>"$log" || {
        verdict=FAILED
        # A step that was cut off has no reasons of that form.
        { "$explain" <"$log" | grep . || tail "$log"; } >"$steps/$name.failed"
    }
    echo "== $name $verdict, from $began to $SECONDS s" | tee -a "$log" >>"$steps/verdicts"
    flock "$steps" cat "$log"
}

# has_passed NAME...
has_passed() {
    local name
    for name; do [[ ! -e $steps/$name.failed ]] || return; done
}

# Exits with the verdict of all the steps.
end_steps() {
    local reasons
    printf '\n%s\n' "$(<"$steps/verdicts")"
    for reasons in "$steps"/*.failed; do
        [[ -e $reasons ]] || { echo "All passed in $SECONDS s" && exit; }
        printf '\n== Why %s failed\n' "$(basename "$reasons" .failed)"
        head -n 60 "$reasons" | cut -c -600
    done
    exit 1
}

# on_cores "CORE..." FUNCTION
on_cores() (
    taskset --pid --cpu-list "${1// /,}" "$BASHPID" >/dev/null
    "$2"
)

failed_cases() { sed -n '/^[0-9]* passed, [0-9]* failed$/,$p'; }

failed_tests() {
    local output
    output=$(cat)
    sed -n '/^ *Summary \[/,$p' <<<"$output"
    grep -A 3 --no-group-separator "panicked at" <<<"$output"
    true
}

broken_promises() { awk '/^== / { shown = /FAILED/ } shown && !/^(kept|untested|each second| +[0-9]+ x )/'; }
