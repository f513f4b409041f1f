# Three replicas and the workers in the namespace isofarm. Set the image below, then in this directory:
#   isofarm init --out cluster --hosts replica-0=replica-0.replica.isofarm.svc,replica-1=replica-1.replica.isofarm.svc,replica-2=replica-2.replica.isofarm.svc
#   kubectl create namespace isofarm && kubectl apply --kustomize .
# The certificates name those hosts, so `submit` must run where they resolve.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: isofarm
resources: [replicas.yaml, workers.yaml]
# Without this patch, workers run every database natively:
# patches: [{path: worker-sandbox.yaml}]
images:
  - {name: isofarm, newName: isofarm, newTag: latest}
secretGenerator:
  - name: replica-config
    files:
      - cluster/cluster.json
      - cluster/ca.pem
      - cluster/admin.token
      - cluster/worker.token
      - cluster/triage.token
      - cluster/submit.token
      - cluster/read.token
      - cluster/replica-0.pem
      - cluster/replica-0.key
      - cluster/replica-1.pem
      - cluster/replica-1.key
      - cluster/replica-2.pem
      - cluster/replica-2.key
  - name: worker-config
    files: [cluster/cluster.json, cluster/ca.pem, cluster/worker.token]
