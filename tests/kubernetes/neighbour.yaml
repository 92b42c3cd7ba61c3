# An ordinary pod on the same claim as packaging/kubernetes/examples/workspace.yaml.

apiVersion: v1
kind: Pod
metadata: {name: neighbour}
spec:
  terminationGracePeriodSeconds: 1
  # With an fsGroup, a kubelet that walked the tree would leave its mark on every file.
  securityContext: {runAsUser: 1000, runAsGroup: 1000, fsGroup: 2000}
  containers:
    - name: shell
      image: tarn:0.3.0
      workingDir: /workspace
      volumeMounts:
        - {name: workspace, mountPath: /workspace}
        - {name: workspace, mountPath: /part, subPath: part}
  volumes:
    - {name: workspace, persistentVolumeClaim: {claimName: workspace}}
