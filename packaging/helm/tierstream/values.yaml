# docs/kubernetes.md has the steps that install this chart.

# Required: an image built from packaging/Dockerfile.
image: ""

nodeCount: 3
# The first pods are the controller's voters. It must not change after the first start.
voterCount: 3

# The label of the failure domains, of which there must be three. If it is empty, each pod is a zone of its own.
zoneLabel: topology.kubernetes.io/zone

# A Secret with ca.pem, node.pem, node.key and cluster.properties.
securitySecret: tierstream-security

# A Secret whose keys become variables, such as TIERSTREAM_SET_OBJECT_STORE_SECRET_ACCESS_KEY. Empty for none.
credentialsSecret: tierstream-credentials
serviceAccountName: default

# Node settings, as in docs/configuration.md. object-store.endpoint and object-store.bucket are required.
settings:
  journal.capacity: 200GiB
  memory.budget: 4GiB

storage:
  size: 230Gi
  # Empty for the default class.
  className: ""

# A CPU limit would pause the node whenever its quota is spent.
resources:
  requests: {cpu: 4, memory: 5Gi}
  limits: {memory: 5Gi}

# The client port. Raft, Kafka and HTTP take the next three.
port: 7400
clusterDomain: cluster.local
javaOptions: ""

external:
  # If set, each pod gets a Service of its own, which outside clients reach as POD.DOMAIN.
  domain: ""
  serviceType: LoadBalancer
  annotations: {}
