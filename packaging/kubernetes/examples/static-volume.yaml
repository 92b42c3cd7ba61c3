# Gives the claim `workspace` a volume that is there already, in place of a new one.

apiVersion: v1
kind: PersistentVolume
metadata: {name: ws-42}
spec:
  claimRef: {name: workspace, namespace: default}
  storageClassName: tarn
  accessModes: [ReadWriteMany]
  # This only matches it with the claim. Its quota is what `tarn quota` shows.
  capacity: {storage: 30Gi}
  persistentVolumeReclaimPolicy: Retain
  mountOptions: [rejoin]
  csi:
    driver: csi.tarn
    volumeHandle: s3://workspaces/ws-42
    nodePublishSecretRef: {name: tarn-keys, namespace: tarn}
    controllerExpandSecretRef: {name: tarn-keys, namespace: tarn}
