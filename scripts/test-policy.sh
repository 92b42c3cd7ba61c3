#!/usr/bin/env bash
# Tries the bucket policy in docs/security.md on SeaweedFS, over HTTPS with a private CA.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh
source scripts/isolate.sh

require openssl:openssl curl:curl jq:jq /usr/sbin/ip:iproute2
scripts/install-peers.sh
cargo build --locked

as() { AWS_ACCESS_KEY_ID=$1 AWS_SECRET_ACCESS_KEY=$1-secret "${@:2}"; }

fails_with() {
    local said
    said=$("${@:2}" 2>&1) && said="it succeeded"
    grep -q "$1" <<<"$said" || { echo "${*:2}: $said" >&2 && return 1; }
}

put() {
    curl --silent --fail --cacert ca.pem --user admin:admin-secret --aws-sigv4 aws:amz:us-east-1:s3 \
        --header "x-amz-content-sha256: UNSIGNED-PAYLOAD" --request PUT "$AWS_ENDPOINT_URL/$1" "${@:2}"
}

start_store() {
    local certify=(openssl req -x509 -newkey rsa:2048 -noenc)
    "${certify[@]}" -subj /CN=authority -keyout ca.key -out ca.pem 2>/dev/null
    "${certify[@]}" -subj /CN=store -keyout store.key -out store.pem -CA ca.pem -CAkey ca.key \
        -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:false 2>/dev/null
    cat >users.json <<JSON
{"identities": [
  {"name": "admin", "credentials": [{"accessKey": "admin", "secretKey": "admin-secret"}],
   "actions": ["Admin", "Read", "Write", "List"]},
  {"name": "ws-42", "credentials": [{"accessKey": "worker", "secretKey": "worker-secret"}]}
]}
JSON
    ip link set lo up
    weed server -dir=. -ip=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=256 -s3 \
        -s3.config=users.json -s3.cert.file=store.pem -s3.key.file=store.key 2>weed.log &
    until put workspaces; do sleep 0.5; done
}

try_policy() {
    local volume=s3://workspaces/ws-42 name
    PATH=$PWD/target/debug:$PWD/.tools/bin:$PATH
    # SeaweedFS has users where AWS has roles.
    sed -n '/^```json/,/^```$/{/^```/d;s|111122223333:role|000000000000:user|;p}' docs/security.md |
        jq --slurp '.[1] as $for_forks | .[0] | .Statement += [$for_forks]' >"$TMPDIR/policy.json"
    cd "$TMPDIR"
    export AWS_ENDPOINT_URL=https://localhost:8333 AWS_REGION=us-east-1
    unset AWS_CA_BUNDLE
    start_store
    fails_with AWS_CA_BUNDLE as admin tarn create ${volume}0
    SSL_CERT_FILE=ca.pem as admin tarn create ${volume}0
    export AWS_CA_BUNDLE=ca.pem
    fails_with "not allowed" as worker tarn create $volume
    put "workspaces?policy=" --data-binary @policy.json

    as worker tarn create $volume
    for name in here there; do
        mkdir $name
        as worker tarn mount $volume $name --cache-size 0 --log-file log
    done
    head -c 30M /dev/urandom | tee expected >here/large
    cmp expected there/large
    tarn umount here
    tarn umount there
    as worker tarn gc $volume
    as worker tarn fsck $volume --data
    fails_with "there is no volume there" as worker tarn status $volume/absent
    fails_with "not allowed" as worker tarn status ${volume}0
    fails_with "not allowed" as worker tarn destroy ${volume}0 --yes
    fails_with "not allowed" as worker tarn create s3://workspaces/ws-4
    as worker tarn destroy $volume --yes
    try_fork $volume
}

try_fork() {
    local volume=$1 template=s3://workspaces/template
    as admin tarn create $template
    as admin tarn mount $template here --cache-size 0 --log-file log
    cp expected here/large
    echo small >here/small
    as admin tarn snapshot $template v1
    tarn umount here
    as admin tarn fork $template@v1 "$volume"

    as worker tarn mount "$volume" here --cache-size 0 --log-file log
    cmp expected here/large
    grep -q small here/small
    rm here/small
    tarn umount here
    as worker tarn gc "$volume"
    as worker tarn fsck "$volume" --data
    fails_with "not allowed" as worker tarn status $template
    fails_with "not allowed" as worker tarn mount $template there --read-only --log-file log
    fails_with "not allowed" as worker tarn snapshot $template v1 --delete
    fails_with "not allowed" as worker tarn destroy $template --yes
    as worker tarn destroy "$volume" --yes 2>&1 | grep "may not change its parent"
    as admin tarn snapshot $template v1 --delete
    as admin tarn destroy $template --yes
    # This needs the URL to be free, and so the pin that the worker left to have been released.
    as admin tarn create $template
}
export -f as fails_with put start_store try_policy try_fork

isolate 5m unshare --net bash -euo pipefail -c try_policy
echo "The policy holds."
