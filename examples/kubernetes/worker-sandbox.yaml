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
