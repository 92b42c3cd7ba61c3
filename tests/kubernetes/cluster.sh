#!/usr/bin/env bash
# Runs a cluster of one node, in the namespaces that machine.sh has made. Its settings are fit only for a test.
set -euo pipefail
source tests/kubernetes/common.sh

read -r _ root _ </proc/self/uid_map
if ((root == 0)); then
    echo "A kubelet must not run as the machine's root. Run scripts/test-kubernetes.sh." >&2
    exit 2
fi
readonly ADDRESS=10.201.0.1
settings=$PWD/tests/kubernetes
cd cluster
export HOME=$PWD KUBECONFIG=$PWD/kubeconfig

mount --types proc none /proc
mount --types sysfs none /sys
if grep --quiet '^1:' /proc/self/cgroup; then
    mount --types tmpfs none /sys/fs/cgroup
    cut --delimiter : --fields 2 /proc/self/cgroup | grep . | while read -r controllers; do
        mount --mkdir --types cgroup --options "$controllers" none "/sys/fs/cgroup/${controllers#name=}"
    done
else
    mount --types cgroup2 none /sys/fs/cgroup
fi
for directory in /run /var/{log,cache}; do
    mount --types tmpfs none "$directory"
done
mount --mkdir --bind agent /run/tarn-agent
mount --make-rshared /
hostname worker
ip link set lo up
ip link add node up type veth peer name nowhere
ip link set nowhere up
ip address add "$ADDRESS/24" dev node

openssl genrsa -out accounts.key 2048
echo test,admin,admin,system:masters >tokens
{
    kubectl config set-cluster test --server https://127.0.0.1:6443 --insecure-skip-tls-verify
    kubectl config set-credentials admin --token test
    kubectl config set-context test --cluster test --user admin
    kubectl config use-context test
} >/dev/null

etcd --data-dir /var/lib/etcd &>etcd.log &
containerd --config "$settings/containerd.toml" &>containerd.log &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certificates --advertise-address "$ADDRESS" \
    --token-auth-file tokens --authorization-mode RBAC --service-cluster-ip-range 10.203.0.0/24 \
    --service-account-issuer https://test --service-account-{,signing-}key-file=accounts.key \
    --kubelet-preferred-address-types InternalIP &>api-server.log &
wait_until "the image is imported" ctr --namespace k8s.io images import image.tar
wait_until "the API server is ready" kubectl get --raw /readyz
kube-controller-manager --kubeconfig kubeconfig --leader-elect=false --flex-volume-plugin-dir /run/flex \
    --service-account-private-key-file accounts.key --root-ca-file certificates/apiserver.crt &>controllers.log &
kube-scheduler --kubeconfig kubeconfig --leader-elect=false &>scheduler.log &
kubelet --config "$settings/kubelet.yaml" --kubeconfig kubeconfig --node-ip "$ADDRESS" &>kubelet.log &
wait_until "the driver listens" test -S /var/lib/kubelet/plugins/csi.tarn/socket
/usr/bin/python3 "$settings/registrar.py" &>registrar.log &
wait
