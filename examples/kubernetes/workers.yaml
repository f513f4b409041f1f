apiVersion: apps/v1
kind: Deployment
metadata: {name: worker}
spec:
  replicas: 10
  selector:
    matchLabels: {app: isofarm-worker}
  template:
    metadata:
      labels: {app: isofarm-worker}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: isofarm
          args: [worker, --config=/etc/isofarm, --data=/var/lib/isofarm/worker]
          # The worker sizes its slots from these limits. It pins them only on nodes whose kubelet has
          # cpuManagerPolicy: static. Without singleProcessOOMKill: true there (Kubernetes 1.32), a
          # target that exceeds the memory limit takes the worker with it.
          resources:
            limits: {cpu: 8, memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/isofarm, readOnly: true}
            - {name: data, mountPath: /var/lib/isofarm}
            - {name: shared-memory, mountPath: /dev/shm}
      volumes:
        - name: config
          secret: {secretName: worker-config}
        - name: data
          emptyDir: {}
        # The default of 64 MiB holds only 62 instances of PostgreSQL.
        - name: shared-memory
          emptyDir: {medium: Memory}
