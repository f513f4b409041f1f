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
          # The worker sizes its slots from these limits.
          resources:
            limits: {cpu: 8, memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/isofarm, readOnly: true}
            - {name: data, mountPath: /var/lib/isofarm}
      volumes:
        - name: config
          secret: {secretName: worker-config}
        - name: data
          emptyDir: {}
