#!/usr/bin/env bash
# Tests the CSI driver and its manifests under a real API server and kubelet.
#
# It needs etcd and Kubernetes 1.34 in .tools/kubernetes/bin, and fetches them with micromamba if they are missing.
#
# A kubelet that is the machine's root changes the kernel's settings. So the cluster has a user namespace, in which the kernel
# refuses that. Only the store and the agent stay outside it, and the agent's mounts propagate in. Neither side has a route out.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh
source scripts/isolate.sh

require containerd:containerd runc:runc /usr/lib/cni/ptp:containernetworking-plugins /usr/share/doc/python3-grpcio:python3-grpcio \
    /usr/share/doc/busybox-static:busybox-static socat:socat jq:jq openssl:openssl /usr/sbin/ip:iproute2
[[ -x .tools/kubernetes/bin/kubelet ]] || micromamba create --yes --quiet --prefix "$PWD/.tools/kubernetes" \
    --channel conda-forge kubernetes-{server,node,client}=1.34 etcd
cargo build --locked

isolate 15m unshare --net tests/kubernetes/machine.sh
echo "The driver works under a kubelet."
