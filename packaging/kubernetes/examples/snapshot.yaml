# A snapshot of the claim `workspace`, and a volume that starts from it. The cluster needs Kubernetes' snapshot controller.

apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata: {name: tarn}
driver: csi.tarn
deletionPolicy: Delete
parameters:
  csi.storage.k8s.io/snapshotter-secret-name: tarn-keys
  csi.storage.k8s.io/snapshotter-secret-namespace: tarn
---
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshot
metadata: {name: template}
spec:
  volumeSnapshotClassName: tarn
  source: {persistentVolumeClaimName: workspace}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: fork}
spec:
  storageClassName: tarn
  accessModes: [ReadWriteMany]
  resources:
    requests: {storage: 30Gi}
  # `{kind: PersistentVolumeClaim, name: workspace}` clones that as it is now.
  dataSource: {apiGroup: snapshot.storage.k8s.io, kind: VolumeSnapshot, name: template}
