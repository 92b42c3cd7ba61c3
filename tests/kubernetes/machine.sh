#!/usr/bin/env bash
# Root's part of scripts/test-kubernetes.sh, in namespaces of its own: the store, the agent, and a room for the cluster.
set -euo pipefail
source tests/kubernetes/common.sh
source tests/kubernetes/image.sh
source tests/kubernetes/scenes.sh

# It mounts over /run, and finds its processes by name. `isolate` leaves a shell as process 1.
if [[ $PPID != 1 || $(</proc/1/comm) != bash ]]; then
    echo "This needs namespaces of its own. Run scripts/test-kubernetes.sh." >&2
    exit 2
fi
# What the machine calls the cluster's user 0.
readonly FIRST_ID=200000
PATH=$TMPDIR/bin:$TMPDIR/programs:$PATH:/usr/sbin
cgroups=() origins=() cluster=

prepare_mounts() {
    local directory
    umount --all --lazy --types fuse.tarn,fuseblk.tarn
    # The cluster's users may be unable to reach the repository.
    mkdir "$TMPDIR"/{bin,programs}
    mount --bind .tools/kubernetes/bin "$TMPDIR/programs"
    install --strip target/debug/tarn "$TMPDIR/bin"
    cp --recursive --parents tests/kubernetes packaging/kubernetes "$TMPDIR"
    cd "$TMPDIR"
    chmod --recursive a+rX tests
    for directory in /run /var/{lib,log,cache}; do
        mount --types tmpfs --options mode=755 none "$directory"
    done
    mount --make-shared /var/lib
    chown "$FIRST_ID:$FIRST_ID" /var/lib
    install --directory --owner "$FIRST_ID" --group "$FIRST_ID" --mode 700 cluster cluster/agent
}

start_tarn() {
    ip link set lo up
    export AWS_ACCESS_KEY_ID=tarn AWS_SECRET_ACCESS_KEY=never-in-a-log AWS_REGION=us-east-1
    read -r _ _ AWS_ENDPOINT_URL < <(tarn store --no-sync --listen 127.0.0.1:0 --dir store)
    export AWS_ENDPOINT_URL AWS_ALLOW_HTTP=true
    tarn agent --socket /run/tarn-agent/socket --listen 127.0.0.1:7400-7499 --log-file cluster/daemons.log 2>cluster/agent.log &
    # On a real node the driver is the machine's root, whom alone the agent serves. Here a relay stands in for that.
    socat "UNIX-LISTEN:cluster/agent/socket,fork,user=$FIRST_ID,mode=600" UNIX-CONNECT:/run/tarn-agent/socket &
}

# Moves this shell into a child of each of its control groups, which the cluster may divide further. Their limits still hold.
delegate_cgroups() {
    local controllers path origin child
    while IFS=: read -r _ controllers path; do
        if [[ $controllers ]]; then
            origin=$(findmnt --noheadings --first-only --output TARGET --types cgroup --options "$controllers")$path
        else
            origin=$(findmnt --noheadings --first-only --output TARGET --types cgroup2)$path
        fi
        child=$(mktemp --directory "$origin/tarn-test-XXXXXX")
        cgroups+=("$child") origins+=("$origin")
        [[ $controllers != cpuset ]] || cp "$origin"/cpuset.{cpus,mems} "$child"
        chown --recursive "$FIRST_ID:$FIRST_ID" "$child"
        echo $$ >"$child/cgroup.procs"
    done <<<"$(</proc/self/cgroup)"
}

start_cluster() {
    # The kernel lets a user namespace mount /sys only if nothing hides a part of it.
    unshare --mount --propagation unchanged sh -c 'umount --lazy /sys/fs/cgroup &&
        exec unshare --user --mount --propagation slave --net --uts --ipc --cgroup sleep infinity' &
    cluster=$!
    wait_until "the namespaces are made" grep --quiet sleep "/proc/$cluster/comm"
    echo "0 $FIRST_ID 65536" | tee "/proc/$cluster/uid_map" >"/proc/$cluster/gid_map"
    env --ignore-environment "PATH=$PATH" nsenter --target "$cluster" --user --mount --net --uts --ipc --cgroup \
        unshare --wd "$PWD" --pid --fork tests/kubernetes/cluster.sh &
    wait_until "the node is ready" kubectl wait --for condition=Ready node/worker --timeout 1s
    wait_until "pods can be made" kubectl get serviceaccount default
}

kubectl() {
    nsenter --target "$cluster" --net kubectl --kubeconfig cluster/kubeconfig --cache-dir kubectl-cache "$@"
}

kernel_settings() {
    grep . /proc/sys/{vm/{overcommit_memory,panic_on_oom},kernel/{panic,panic_on_oops,keys/root_max{keys,bytes}}}
}

# Ends all that this script has started, which is what its control groups hold.
remove_cgroups() {
    local child
    for child in "${cgroups[@]}"; do
        [[ -d $child ]] || continue
        find "$child" -name cgroup.procs -exec cat {} + | grep --invert-match --line-regexp 0 | xargs --no-run-if-empty kill -KILL
        find "$child" -type d -delete || return 1
    done
}

finish() {
    local status=$? origin
    set +e
    if ((status)); then
        tail --lines 8 cluster/*.log
        kubectl get events,pods --all-namespaces
        kubectl logs --namespace tarn daemonset/tarn-node
        kubectl logs workspace
    fi >&2
    for origin in "${origins[@]}"; do
        echo $$ >"$origin/cgroup.procs"
    done
    disown -a
    wait_until "the cluster has ended" remove_cgroups
}

settings=$(kernel_settings)
prepare_mounts
make_image bin/tarn >cluster/image.tar
trap finish EXIT
delegate_cgroups
start_tarn
start_cluster
play_scenes $((FIRST_ID + 1000))
expect "the kernel's settings" "$settings" "$(kernel_settings)"
