# Makes, clones, grows, snapshots and deletes volumes, for Kubernetes' own sidecars. Static volumes need none of this.

apiVersion: apps/v1
kind: Deployment
metadata: {name: tarn-controller, namespace: tarn}
spec:
  selector:
    matchLabels: {app: tarn-controller}
  template:
    metadata:
      labels: {app: tarn-controller}
    spec:
      serviceAccountName: tarn-controller
      nodeSelector: {kubernetes.io/os: linux}
      # One user for all, since only its owner may use the socket.
      securityContext: {runAsUser: 65532, runAsGroup: 65532, runAsNonRoot: true}
      containers:
        - name: tarn
          image: tarn
          command: [tarn, csi, --socket=/csi/socket, --listen=0.0.0.0:7400-8399]
          envFrom:
            - configMapRef: {name: tarn-store, optional: true}
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v5.3.0
          args: [--csi-address=/csi/socket, --leader-election, --timeout=2m]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v1.14.0
          args: [--csi-address=/csi/socket, --leader-election, --timeout=2m, --handle-volume-inuse-error=false]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.3.0
          args: [--csi-address=/csi/socket, --leader-election, --timeout=2m]
          volumeMounts: [{name: socket, mountPath: /csi}]
      volumes: [{name: socket, emptyDir: {}}]
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: tarn-controller, namespace: tarn}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: tarn-controller}
rules:
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [get, list, watch, create, patch, delete]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get, list, watch, update]}
  - {apiGroups: [""], resources: [persistentvolumeclaims/status], verbs: [patch]}
  - {apiGroups: [""], resources: [events], verbs: [list, watch, create, update, patch]}
  - {apiGroups: [storage.k8s.io], resources: [storageclasses], verbs: [get, list, watch]}
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshots, volumesnapshotclasses]
    verbs: [get, list, watch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshotcontents, volumesnapshotcontents/status]
    verbs: [get, list, watch, update, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: tarn-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: tarn-controller}
subjects: [{kind: ServiceAccount, name: tarn-controller, namespace: tarn}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: tarn-controller, namespace: tarn}
rules:
  # A secret in another namespace needs a role like this there.
  - {apiGroups: [""], resources: [secrets], verbs: [get]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get, list, watch, create, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: tarn-controller, namespace: tarn}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: tarn-controller}
subjects: [{kind: ServiceAccount, name: tarn-controller, namespace: tarn}]
