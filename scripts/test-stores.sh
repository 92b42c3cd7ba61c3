#!/usr/bin/env bash
# Runs the POSIX tests on stores that we did not write, each installed from its package.
#
#     scripts/test-stores.sh [rgw] [seaweedfs] [moto] [azurite]
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh
source scripts/isolate.sh

PATH=$PWD/.tools/bin:$PWD/.tools/moto/bin:$PWD/.tools/azurite/node_modules/.bin:$PATH
export TARN_TEST_ENDPOINT=http://127.0.0.1:8333

install_rgw() {
    require ceph-mon:ceph-mon ceph-osd:ceph-osd radosgw:radosgw
}

install_seaweedfs() {
    scripts/install-peers.sh
}

install_moto() {
    require /usr/share/doc/python3-venv:python3-venv
    command -v moto_server >/dev/null && return
    python3 -m venv .tools/moto
    .tools/moto/bin/pip install --quiet 'moto[s3]==5.2.7' flask flask-cors
}

install_azurite() {
    require nft:nftables make:make git:git
    require_azurite
    cargo build --locked --release -p tarn -p tarn-bench -p tarn-checker
}

# Each server gives the key `tarn` every right. Where it can, it lets the key `reader` only read.

# Ceph, with one monitor and one storage daemon that keeps its objects in memory.
start_rgw() {
    local cluster osd
    cluster=$(</proc/sys/kernel/random/uuid) osd=$(</proc/sys/kernel/random/uuid)
    export CEPH_CONF=$PWD/ceph.conf
    cat >ceph.conf <<CONF
[global]
fsid = $cluster
mon host = v2:127.0.0.1:3300
public addr = 127.0.0.1
auth cluster required = none
auth service required = none
auth client required = none
ms mon client mode = crc
ms mon service mode = crc
ms mon cluster mode = crc
run dir = $PWD
log file = $PWD/\$name.log
mon data = $PWD/mon
osd data = $PWD/osd
osd objectstore = memstore
memstore device bytes = 8589934592
osd pool default size = 1
osd crush chooseleaf type = 0
rgw data = $PWD
rgw frontends = beast endpoint=127.0.0.1:8333
CONF
    mkdir mon osd
    monmaptool --create --addv a '[v2:127.0.0.1:3300]' --fsid "$cluster" map
    ceph-mon --mkfs -i a --monmap map
    ceph-mon -f -i a &
    ceph osd new "$osd"
    ceph-osd -i 0 --mkfs --osd-uuid "$osd"
    ceph-osd -f -i 0 &
    radosgw-admin user create --uid tarn --display-name tarn --access-key tarn --secret tarn-secret
    radosgw-admin user create --uid reader --display-name reader --access-key reader \
        --secret tarn-secret --system --op-mask read
    radosgw -f &
}

start_seaweedfs() {
    cat >users.json <<JSON
{"identities": [
  {"name": "tarn", "credentials": [{"accessKey": "tarn", "secretKey": "tarn-secret"}],
   "actions": ["Admin", "List"]},
  {"name": "reader", "credentials": [{"accessKey": "reader", "secretKey": "tarn-secret"}],
   "actions": ["Read", "List"]}
]}
JSON
    weed server -s3 -s3.config=users.json -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 \
        -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.max=100 &
}

start_moto() {
    moto_server --host 127.0.0.1 --port 8333 &
}

make_bucket() {
    curl --silent --fail --noproxy '*' --user tarn:tarn-secret --aws-sigv4 aws:amz:us-east-1:s3 \
        --header "x-amz-content-sha256: UNSIGNED-PAYLOAD" --request PUT "$TARN_TEST_ENDPOINT/bucket"
}

selection='package(=tarn) & (binary(=posix) | binary(=programs))'
# These change the store's latency, which only `tarn store` lets them do.
selection+=' - test(leaves_a_parent_which_is_being_synced) - test(linked_just_before_a_crash)'

# Each test starts an Azurite of its own, which has no key that may only read. Then come the main job, kills and pauses.
try_azurite() {
    local endpoint
    ip link set lo up
    unset TARN_TEST_ENDPOINT
    TARN_TEST_AZURITE=1 cargo nextest run --locked --workspace --profile long --no-fail-fast \
        -E "$selection - test(read_only_mounts::) & ${TARN_TEST_FILTER:-all()}"
    TARN_TEST_AZURITE=1 cargo nextest run --locked --workspace --test azure --run-ignored only
    read -r _ _ endpoint < <(scripts/azurite.sh 127.0.0.1 0 bench)
    AZURE_STORAGE_ACCOUNT=tarn AZURE_STORAGE_KEY=$(printf tarn-secret | base64) AZURE_ALLOW_HTTP=true \
        target/release/tarn-bench resume --size small --mounts 5 --resumes 1 --target tarn,run --azure --endpoint "$endpoint"
    target/release/tarn-checker run kills pauses --azurite "$PWD/scripts/azurite.sh"
}

# Runs in a network of its own. The tests share the one bucket, so they take turns.
try_store() {
    # moto checks no keys, so it cannot make a mount read-only.
    [[ $1 != moto ]] || selection+=' - test(read_only_mounts::)'
    ip link set lo up
    (cd "$TMPDIR" && "start_$1") >"$TMPDIR/store.log" 2>&1
    for _ in {1..240}; do
        make_bucket >/dev/null && break
        sleep 0.5
    done
    cargo nextest run --locked --workspace --profile long --test-threads 1 --no-fail-fast \
        -E "$selection & ${TARN_TEST_FILTER:-all()}" || { tail "$TMPDIR/store.log" && false; }
}

if [[ ${1:-} == --isolated ]]; then
    if [[ $2 == azurite ]]; then try_azurite; else try_store "$2"; fi
    exit
fi

stores=("$@")
((${#stores[@]})) || stores=(rgw seaweedfs moto azurite)
require curl:curl /usr/sbin/ip:iproute2
cargo build --locked --workspace --all-targets
for store in "${stores[@]}"; do
    "install_$store"
    isolate 90m unshare --net scripts/test-stores.sh --isolated "$store"
done
