# `kubectl apply -k` installs the driver. docs/kubernetes.md says what must be there first.

resources: [driver.yaml, node.yaml, controller.yaml, storage-class.yaml]
images:
  # Where you have pushed the image that packaging/Dockerfile makes.
  - {name: tarn, newName: tarn, newTag: 0.3.0}
