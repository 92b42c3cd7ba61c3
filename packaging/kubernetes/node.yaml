# Passes each kubelet's calls to its node's agent. It holds no mount, so it can be replaced at any time.

apiVersion: apps/v1
kind: DaemonSet
metadata: {name: tarn-node, namespace: tarn}
spec:
  selector:
    matchLabels: {app: tarn-node}
  template:
    metadata:
      labels: {app: tarn-node}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      nodeSelector: {kubernetes.io/os: linux}
      tolerations: [{operator: Exists}]
      containers:
        - name: tarn
          image: tarn
          command: [tarn, csi, --socket=/csi/socket, --node=$(NODE)]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          envFrom:
            - configMapRef: {name: tarn-store, optional: true}
          securityContext:
            # The agent knows root by its id alone.
            runAsUser: 0
            capabilities: {drop: [ALL]}
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          volumeMounts:
            - {name: agent, mountPath: /run/tarn-agent, readOnly: true}
            - {name: socket, mountPath: /csi}
            # At the node's own path, by which both the kubelet and the agent know it.
            - {name: pods, mountPath: /var/lib/kubelet/pods, mountPropagation: HostToContainer}
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.15.0
          args: [--csi-address=/csi/socket, --kubelet-registration-path=/var/lib/kubelet/plugins/csi.tarn/socket]
          volumeMounts: [{name: socket, mountPath: /csi}, {name: registry, mountPath: /registration}]
      volumes:
        - {name: socket, hostPath: {path: /var/lib/kubelet/plugins/csi.tarn, type: DirectoryOrCreate}}
        - {name: agent, hostPath: {path: /run/tarn-agent, type: Directory}}
        - {name: registry, hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}}
        - {name: pods, hostPath: {path: /var/lib/kubelet/pods, type: Directory}}
