# The shipped manifests without their sidecars, whose images are in a registry that the cluster cannot reach.

resources: [../../packaging/kubernetes]
replicas: [{name: tarn-controller, count: 0}]
patches:
  - target: {kind: DaemonSet}
    patch: '[{"op": "remove", "path": "/spec/template/spec/containers/1"}]'
