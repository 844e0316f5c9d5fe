# Built from deploy/Dockerfile. Coordinators and workers must run the same build.
image: ""

# s3:// URIs, or paths in extraVolumes that all pods share.
data: ""
store: ""

# A Secret with the keys client.secret and worker.secret. With tls, it also has certificate.pem, key.pem,
# worker-certificate.pem and worker-key.pem. certificate.pem must name *.RELEASE-coordinator.NAMESPACE.svc.
secretName: waybill
tls: true

# For all pods, for example to reach S3.
serviceAccountName: default
env: []
extraVolumes: []
extraVolumeMounts: []

coordinator:
  # One leads, and the others are standbys. Keep them off spot instances.
  replicas: 2
  cpu: 2
  memoryMiB: 2048
  # Further configuration keys, such as result-retention: 14d.
  config: {}
  nodeSelector: {}
  tolerations: []

worker:
  # The number of workers if autoscaling is disabled.
  replicas: 4
  threads: 8
  memoryMiB: 24576
  # The pod's memory beyond the process, which serves as page cache.
  pageCacheMiB: 6144
  diskMiB: 409600
  # Stay below the notice that a spot instance gets.
  drainTimeoutSeconds: 100
  config: {}
  nodeSelector: {}
  tolerations: []

# Requires KEDA, which must trust certificate.pem.
autoscaling:
  enabled: true
  minWorkers: 0
  maxWorkers: 100
  # How long a run waits for the workers of an empty cluster.
  scaleUpTime: 10m
  # How long a lower count must persist. It must exceed a failover, during which no coordinator desires a worker.
  scaleDownDelaySeconds: 300
  # A Secret whose key "token" is the token of any user. The default is the client secret.
  tokenSecretName: ""
