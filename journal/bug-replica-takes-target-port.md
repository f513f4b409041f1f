# replica-takes-target-port: a replica or the proxy got the port of a starting target

- **Found by:** a model developer who read the code after port collisions in the tests.
- **Symptom:** Beside another isofarm process, `run`, `init` or `proxy` could choose a port that a target was about to bind. Either
  the replica or the target then failed to listen.
- **Cause:** A target's port is unbound until its server has started, and only a `MachineLock` marks it. `LoopbackPorts` and the proxy ignored that lock.
- **Fix:** Both skip a locked port. `MachineLock` is in the `base` module for that. No cost.
- **Test:** `LoopbackPortsTest`
- **Regression:** An independent model reviewer showed that the first version failed with `java.net.preferIPv6Addresses`, and listened before it had
  the lock. It now binds 127.0.0.1, and listens afterwards.
