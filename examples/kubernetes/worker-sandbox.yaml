# A patch that lets the workers use the sandbox. First copy seccomp.json to
# /var/lib/kubelet/seccomp/isofarm.json on each node, and then list this file under `patches`.
apiVersion: apps/v1
kind: Deployment
metadata: {name: worker}
spec:
  template:
    spec:
      securityContext:
        seccompProfile: {type: Localhost, localhostProfile: isofarm.json}
        # The default profile denies all mounts. This field needs Kubernetes 1.30.
        appArmorProfile: {type: Unconfined}
      # Snapshots need a writable /proc/sys, for which a pod must have its own user namespace
      # (Kubernetes 1.33 and Linux 6.3). Without the rest of this file, each run starts the target.
      hostUsers: false
      containers:
        - name: worker
          securityContext: {procMount: Unmasked}
