apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: tarn}
provisioner: csi.tarn
allowVolumeExpansion: true
# Pods with `hostUsers: false` need `id-mapped` here, and nodes before Linux 6.18 need `best-effort`.
mountOptions: [rejoin]
parameters:
  # Each volume is made under this.
  prefix: s3://workspaces
  # Of an empty volume's root directory.
  owner: "1000:1000"
  csi.storage.k8s.io/provisioner-secret-name: tarn-keys
  csi.storage.k8s.io/provisioner-secret-namespace: tarn
  csi.storage.k8s.io/controller-expand-secret-name: tarn-keys
  csi.storage.k8s.io/controller-expand-secret-namespace: tarn
  csi.storage.k8s.io/node-publish-secret-name: tarn-keys
  csi.storage.k8s.io/node-publish-secret-namespace: tarn
