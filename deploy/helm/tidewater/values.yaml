# docs/operating/kubernetes.md has the steps.

# Built from deploy/Dockerfile.
image: ""
imagePullSecrets: []
# The text of the cluster file: --set-file clusterFile=cluster.toml. There is one pod for each of its machines.
clusterFile: ""
# The Secret that has the cluster's secret and certificates. By default it is named as the release is.
secretName: ""
# Whether installing the chart begins a new, empty cluster. It does so once, and only within an hour of `init-cluster`.
init: false

storage:
  size: 50Gi
  # By default the Kubernetes cluster's own.
  className: ""
  # If the machines have zones: a storage class for each, whose volumes are in that zone. A pod follows its volume.
  classOfZone: {}

# A node sizes its budgets from the limit on memory. With no limit on CPU it counts on all the host's cores, so on a
# shared host set `threads` in the cluster file.
resources:
  requests: { cpu: "2", memory: 4Gi }
  limits: { memory: 4Gi }
# More arguments for `up`.
arguments: []
env: []
nodeSelector: {}
tolerations: []
# How long a pod goes on taking requests after it has left the Service.
stopNoticeSeconds: 5

# One Deployment for each entry:
#
#   fraud:
#     image: fraud-worker:7
#     accessSecret: fraud-access     # has access.json
#     replicas: 2                    # optional, as are command, env and resources
workers: {}
