# The shipped manifests without their sidecars, since the test's cluster has no route by which to pull images.

resources: [../../packaging/kubernetes]
replicas: [{name: tarn-controller, count: 0}]
patches:
  - target: {kind: DaemonSet}
    patch: '[{"op": "remove", "path": "/spec/template/spec/containers/1"}]'
