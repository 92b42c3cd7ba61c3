apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
featureGates: {KubeletInUserNamespace: true}
cgroupDriver: cgroupfs
cgroupsPerQOS: false
enforceNodeAllocatable: []
failSwapOn: false
makeIPTablesUtilChains: false
volumePluginDir: /run/flex
volumeStatsAggPeriod: 2s
resolvConf: ""
authorization: {mode: AlwaysAllow}
authentication:
  anonymous: {enabled: true}
  webhook: {enabled: false}
