# shellcheck shell=bash
# What scripts/test-kubernetes.sh checks. Sourced by machine.sh.

# within POD SCRIPT
within() {
    kubectl exec "$1" -- sh -ec "$2"
}

start_neighbour() {
    kubectl apply --filename tests/kubernetes/neighbour.yaml
    kubectl wait --for condition=Ready pod/neighbour --timeout 2m
}

# exchange WORD: each pod sees at once what the other has closed.
exchange() {
    within workspace "echo $1 >there"
    expect "what the neighbour reads" "$1" "$(within neighbour "cat there; echo $1 >back")"
    expect "what comes back" "$1" "$(within workspace "cat back")"
}

# daemon_of POD: prints its process id. The process table holds only this test's.
daemon_of() {
    pgrep --full "tarn mount .*/pods/$(kubectl get pod "$1" --output 'jsonpath={.metadata.uid}')/"
}

install_driver() {
    kubectl create namespace tarn --save-config
    kubectl create secret generic tarn-keys --namespace tarn \
        --from-literal "AWS_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID" --from-literal "AWS_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY"
    kubectl create configmap tarn-store --namespace tarn \
        --from-literal "AWS_ENDPOINT_URL=$AWS_ENDPOINT_URL" --from-literal AWS_ALLOW_HTTP=true
    kubectl apply --kustomize tests/kubernetes
}

two_pods_share_a_volume() {
    kubectl apply --filename=packaging/kubernetes/examples/{static-volume,workspace}.yaml
    start_neighbour
    wait_until "the run has spoken" eval 'kubectl logs workspace | grep ready'
    expect "the run's output" ready "$(kubectl logs workspace)"
    expect "the count of its starts" 1 "$(within neighbour 'wc -l <started')"
    exchange first
    expect "the file in the subPath" old "$(within neighbour 'cat /part/file')"
    expect "its group" 1000 "$(within neighbour 'stat -c %g part/file')"
}

a_later_command_joins_the_run() {
    local found
    # shellcheck disable=SC2016
    found=$(kubectl exec workspace -- tarn run /workspace --user=1000:1000 --join -- sh -ec '
        echo joined >by-exec; test "$(readlink /proc/self/ns/net)" = "$(readlink "/proc/$(pidof sleep)/ns/net")"; id -u')
    expect "its user" 1000 "$found"
    expect "what it has closed" joined "$(within neighbour 'cat by-exec')"
}

has_usage() {
    kubectl get --raw /api/v1/nodes/worker/proxy/stats/summary | jq --exit-status \
        'any(.pods[].volume[]?; .pvcRef.name == "workspace" and .capacityBytes == 1073741824 and .usedBytes >= 3000000)'
}

the_kubelet_reports_usage() {
    within neighbour 'head -c 3000000 /dev/urandom >large'
    wait_until "the kubelet shows the quota and the new file" has_usage
}

the_driver_is_restarted_beneath_them() {
    local daemon
    daemon=$(daemon_of neighbour)
    within neighbour '{ printf before,; touch holding; until [ -e go ]; do sleep 0.1; done; echo after; } >held' &
    wait_until "a file is held open" within workspace 'test -e holding'
    kubectl delete --namespace tarn daemonset/tarn-node --cascade=foreground
    exchange without-a-driver
    kubectl apply --kustomize tests/kubernetes >/dev/null
    kubectl rollout status --namespace tarn daemonset/tarn-node --timeout 2m
    # This time it leaves its socket behind.
    kill -KILL "$(pgrep --full '^tarn csi .*--node')"
    kubectl wait --namespace tarn pod --selector app=tarn-node --for 'jsonpath={.status.containerStatuses[0].restartCount}=1' --timeout 2m
    within workspace 'touch go'
    wait $!
    expect "the file that was held open" before,after "$(within workspace 'cat held')"
    expect "the daemon" "$daemon" "$(daemon_of neighbour)"
}

the_pods_resume_after_their_daemons_are_killed() {
    local pod
    for pod in neighbour workspace; do
        within "$pod" "echo confirmed >by-$pod"
        kill -KILL "$(daemon_of "$pod")"
        expect "what $pod had closed" confirmed "$(within "$pod" "cat by-$pod")"
        exchange "after-the-daemon-of-$pod"
    done
    expect "the pods' restarts" "0 0" "$(kubectl get pods --output 'jsonpath={..restartCount}')"
}

a_new_pod_replaces_one_whose_mount_has_died() {
    local daemon
    daemon=$(daemon_of neighbour)
    # Its sentinel would start another.
    kill -STOP "$daemon"
    kill -KILL "$(pgrep --parent "$daemon")" "$daemon"
    wait_until "the agent finds the mount dead" eval 'tarn agent list --socket /run/tarn-agent/socket | grep "dead$"'
    kubectl delete pod neighbour --timeout 2m
    start_neighbour
    expect "what the old pod had closed" confirmed "$(within neighbour 'cat by-neighbour')"
    exchange with-a-new-pod
}

nothing_is_left() {
    kubectl delete pods --all --timeout 2m
    expect "the agent's mounts" "" "$(tarn agent list --socket /run/tarn-agent/socket)"
    expect "the volume" paused "$(tarn list s3://workspaces --json | jq --raw-output .state)"
    tarn fsck s3://workspaces/ws-42 --data
    kubectl logs --namespace tarn daemonset/tarn-node >cluster/driver.log
    expect "the logs that hold the key" "" "$(grep --files-with-matches "$AWS_SECRET_ACCESS_KEY" cluster/*.log)"
}

# play_scenes ID: that is what the machine calls the pods' user and group.
play_scenes() {
    local scene
    mkdir --parents project/part
    echo old >project/part/file
    chown --recursive "$1:$1" project
    tarn create s3://workspaces/ws-42 --from project --quota 1GiB
    for scene in install_driver two_pods_share_a_volume a_later_command_joins_the_run the_kubelet_reports_usage \
        the_driver_is_restarted_beneath_them the_pods_resume_after_their_daemons_are_killed a_new_pod_replaces_one_whose_mount_has_died nothing_is_left; do
        printf '\n== %s (at %d s)\n' "${scene//_/ }" "$SECONDS"
        "$scene"
    done
}
