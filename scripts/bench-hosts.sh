#!/usr/bin/env bash
# Runs `tarn-bench busy`, `resume` or `bulk` as if on several hosts: each is a network namespace of this
# machine, and the store has another. It leaves nothing behind.
#
#     cargo build --release -p tarn -p tarn-bench
#     scripts/bench-hosts.sh busy --event leave --steward
#     scripts/bench-hosts.sh --cut peers busy --event cut --steward
#     scripts/bench-hosts.sh --round-trip 4 resume --mounts 25 --resumes 10
#     scripts/bench-hosts.sh --hosts 3 --stall cut resume --mounts 3 --resumes 16 --cold-only
#     target/release/tarn-bench bulk --prepare && scripts/bench-hosts.sh --hosts 3 --round-trip 0.3 bulk
#
# Its own options come before the benchmark's name:
#
#     --hosts N          how many hosts share out the mounts (25)
#     --round-trip MS    added between any two hosts, and half of it to the store (2; 0 for none)
#     --cores N          confine each host to N cores, dealt out in turn, and the wires and store to any that are left (all)
#     --cut all|peers    whether a cut takes the store away too (all)
#     --stall pause|cut  in three resumes of four, stall one worker for 10 s in the middle of its work
#     --store-flag FLAG  an argument for `tarn store`, such as --tail-rate=0.05; may be repeated
#     --binaries DIR     where tarn and tarn-bench are (target/release)
#     --limit TIME       when to give up (30m)
#
# Scratch files go under $TMPDIR. Among the benchmark's own options, --tarn PATH runs another build.
set -euo pipefail
scripts=$(dirname "$(realpath "$0")")

given=("$@")
hosts=25 round_trip=2 cores='' cut=all stall='' store_flags=() binaries=$scripts/../target/release limit=30m
while [[ ${1-} == --* ]]; do
    case $1 in
    --hosts) hosts=$2 ;;
    --round-trip) round_trip=$2 ;;
    --cores) cores=$2 ;;
    --cut) cut=$2 ;;
    --stall) stall=$2 ;;
    --store-flag) store_flags+=("$2") ;;
    --binaries) binaries=$2 ;;
    --limit) limit=$2 ;;
    *) set -- && break ;;
    esac
    shift 2
done
if [[ ! ${1-} =~ ^(busy|resume|bulk)$ || ! $cut =~ ^(all|peers)$ || ! $stall =~ ^(pause|cut|)$ ]]; then
    sed -n '2,/^set /s/^# \?//p' "$0" >&2
    exit 2
fi

if [[ ! -v TARN_BENCH_ISOLATED ]]; then
    source "$scripts/isolate.sh"
    source "$scripts/require.sh"
    require ip:iproute2 nft:nftables ping:iputils-ping
    isolate "$limit" env TARN_BENCH_ISOLATED=1 unshare --net "$0" "${given[@]}"
    exit
fi

# The hosts are in the lower half of the network, and the store in the upper.
network=10.0.0.0/24 peers=10.0.0.0/25 store=10.0.0.254
# Few packets, since every one of them is delayed in user space.
mtu=60000
delay_us=$(awk -v ms="$round_trip" 'BEGIN { printf "%.0f", ms * 500 }')

# add_host INDEX: makes the namespace hostINDEX, and plugs it into the switch.
add_host() {
    local host=host$1 address=10.0.0.$(($1 + 1))
    ip netns add "$host"
    ip link add name "$host" mtu $mtu master switch up type veth peer name wire mtu $mtu netns "$host"
    ip -netns "$host" -batch - <<-END
		link set lo up
		address add $address/24 dev wire
		link set wire up
	END
    ((delay_us)) || return 0
    # What the host sends goes into the device `slow`, comes out later, and is then forwarded.
    ip -netns "$host" -batch - <<-END
		tuntap add dev slow mode tun multi_queue
		link set slow mtu $mtu txqueuelen 10000 up
		route add $network dev slow src $address table 1
		rule add iif lo lookup 1
	END
    ip netns exec "$host" sysctl --quiet net.ipv4.ip_forward=1 \
        net.ipv4.conf.{all,slow}.{accept_local=1,rp_filter=0}
    apart nsenter "--net=/run/netns/$host" "$binaries/tarn-bench" delay slow "$delay_us" &
}

# on_host INDEX COMMAND...
on_host() {
    local index=$1 confined=() own=() core
    shift
    if [[ $cores ]]; then
        for ((core = index * cores; core < (index + 1) * cores; core++)); do
            own+=("${allowed_cores[core % ${#allowed_cores[@]}]}")
        done
        confined=(taskset --cpu-list "$(IFS=, && echo "${own[*]}")")
    fi
    "${confined[@]}" nsenter "--net=/run/netns/host$index" "$@"
}

# apart COMMAND...: runs what is no host's work. A thread that a packet wakes is drawn to the sender's core if it
# may run there, and then holds up the sender, as no real wire does (journal/second-copy.md).
apart() {
    local left=("${allowed_cores[@]:hosts * ${cores:-0}}")
    ((${#left[@]})) || left=("${allowed_cores[@]}")
    taskset --cpu-list "$(IFS=, && echo "${left[*]}")" "$@"
}

mapfile -t allowed_cores < <(
    taskset --cpu-list --pid $$ | sed 's/.*: //' | tr , '\n' |
        while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done
)
mkdir -p /run/netns
mount -t tmpfs namespaces /run/netns
ip link set lo up
ip link add name switch mtu $mtu up type bridge
ip address add $store/24 dev switch
for ((index = 0; index < hosts; index++)); do add_host $index; done

# Timers and the relay's own work add to the delay, which matters below a millisecond.
[[ $1 != bulk ]] || ((hosts < 2)) || on_host 0 ping -q -c 500 -i 0.002 10.0.0.2 | tail -1

apart "$binaries/tarn" store --dir "$TMPDIR/store" --listen $store:9000 "${store_flags[@]}" >/dev/null &
until (: <>/dev/tcp/$store/9000) 2>/dev/null; do kill -0 $! && sleep 0.05; done

# A cut drops packets in silence, both ways. It spares those by which the benchmark keeps its workers in step.
[[ $cut == all ]] && lost=$network || lost=$peers
spare='tcp sport 7000 accept; tcp dport 7000 accept'
cat >"$TMPDIR/cut.nft" <<-END
	table ip cut {
	    chain in { type filter hook input priority 0; $spare; iifname wire ip saddr $lost drop; }
	    chain out { type filter hook postrouting priority 0; $spare; oifname wire ip daddr $lost drop; }
	}
END
benchmark=("$binaries/tarn-bench" "$@" --scratch "$TMPDIR" --endpoint "http://$store:9000")
benchmark+=(--hosts "$hosts" --rendezvous 10.0.0.1:7000)
[[ $1 == busy ]] && benchmark+=(--cut-with "nft -f $TMPDIR/cut.nft" --mend-with 'nft delete table ip cut')

# stall_worker RESUME WORKER STEP MOUNT-POINT PID: runs on a worker's host as each step begins.
# Four resumes stall the editor, a builder, a tester and nobody. The next four stall whoever is the steward.
stall_worker() {
    local roles=(editor builder tester) steps=(unpack compile test) role=$(($2 ? 2 - $2 % 2 : 0)) who=a\ follower
    [[ $3 == "${steps[role]}" ]] && (($1 % 4)) || return 0
    "$binaries/tarn" status --json "$4" | grep -q '"is_steward": *true' && who=the\ steward
    if ((($1 - 1) / 4 % 2)); then [[ $who == the* ]]; else (($2 == $1 % 4 - 1)); fi || return 0
    # The office moves with each stall.
    mkdir "$TMPDIR/stalled-$1" 2>/dev/null || return 0
    sleep "0.$((RANDOM % 9 + 1))"
    echo "resume $1: a $stall of the ${roles[role]}, which is $who" >&2
    case $stall in
    pause) kill -STOP "$5" && sleep 10 && kill -CONT "$5" ;;
    cut) nft -f "$TMPDIR/cut.nft" && sleep 10 && nft delete table ip cut ;;
    esac
}
if [[ $stall ]]; then
    { declare -p binaries stall && declare -f stall_worker && echo 'stall_worker "$@"'; } >"$TMPDIR/stall"
    benchmark+=(--meanwhile "bash $TMPDIR/stall \"\$@\"")
fi

workers=()
for ((index = 0; index < hosts; index++)); do
    on_host $index "${benchmark[@]}" --worker $index &
    workers+=($!)
done
status=0
for worker in "${workers[@]}"; do wait "$worker" || status=$?; done
exit "$status"
