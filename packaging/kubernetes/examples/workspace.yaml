# A volume, and a pod whose command goes under `tarn run`.

apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: workspace}
spec:
  storageClassName: tarn
  accessModes: [ReadWriteMany]
  resources:
    requests: {storage: 30Gi}
---
apiVersion: v1
kind: Pod
metadata: {name: workspace}
spec:
  containers:
    - name: shell
      # Your own image needs `COPY --from=tarn /usr/local/bin/tarn /usr/local/bin/`.
      image: tarn:0.3.0
      command: [tarn, run, /workspace, --user=1000:1000, --join, --]
      args: [sh, -c, "date >>started && echo ready && exec sleep infinity"]
      workingDir: /workspace
      # For `tarn run` to build its gate. The command itself gets no capability, and a pod without a run needs none of this.
      securityContext:
        runAsUser: 0
        capabilities: {add: [SYS_ADMIN, NET_ADMIN, NET_RAW, SYS_PTRACE]}
        appArmorProfile: {type: Unconfined}
      volumeMounts: [{name: workspace, mountPath: /workspace}]
  volumes:
    - {name: workspace, persistentVolumeClaim: {claimName: workspace}}
