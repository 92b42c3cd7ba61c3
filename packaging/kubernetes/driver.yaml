apiVersion: v1
kind: Namespace
metadata:
  name: tarn
  # Only this level allows the node's directories.
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: csi.tarn}
spec:
  attachRequired: false
  # Otherwise the kubelet may change the group of every file before a pod starts.
  fsGroupPolicy: None
  # A running pod's mount then gets the secret's new keys.
  requiresRepublish: true
  volumeLifecycleModes: [Persistent]
