apiVersion: v1
kind: Service
metadata: {name: replica}
spec:
  clusterIP: None
  # A replica is ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: {app: isofarm-replica}
  ports:
    - {name: api, port: 7400}
    - {name: peer, port: 7401}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: replica}
spec:
  serviceName: replica
  replicas: 3
  podManagementPolicy: Parallel
  # Versions must not be mixed; see docs/upgrading.md.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: isofarm-replica}
  template:
    metadata:
      labels: {app: isofarm-replica}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: isofarm-replica}
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: replica
          image: isofarm
          args: [coordinator, --config=/etc/isofarm, --id=$(POD_NAME), --bind=0.0.0.0, --data=/var/lib/isofarm/replica]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: ISOFARM_JAVA_OPTS, value: -Xmx4g}
          resources:
            requests: {cpu: 4, memory: 6Gi}
            limits: {memory: 6Gi}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /health/ready}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/isofarm, readOnly: true}
            - {name: data, mountPath: /var/lib/isofarm}
      volumes:
        - name: config
          secret: {secretName: replica-config}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: replica}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: isofarm-replica}
