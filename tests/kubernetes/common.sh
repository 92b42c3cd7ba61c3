# shellcheck shell=bash
# Sourced by the other scripts here.

# wait_until WHAT COMMAND...: repeats a command until it succeeds. The limit is there to name what hung, not to time it.
wait_until() {
    local what=$1 deadline=$((SECONDS + 120)) said
    shift
    until said=$("$@" 2>&1); do
        if ((SECONDS > deadline)); then
            echo "Gave up waiting until $what. $said" >&2
            return 1
        fi
        sleep 0.3
    done
}

# expect WHAT WANTED FOUND
expect() {
    [[ $2 != "$3" ]] || return 0
    echo "Expected $1 to be \"$2\", and found \"$3\"." >&2
    return 1
}
