# The sandbox without namespaces and a fixed address layout

## Problem

Docker's and Kubernetes' default seccomp profiles allow ptrace and seccomp, but refuse `unshare`, `mount` and
`personality(ADDR_NO_RANDOMIZE)`. How much of the sandbox works there?

## Experiment

A temporary build skipped those steps and kept its files in a directory of the host. It ran as `nobody`, under a filter that gives `EPERM`
for the three calls; this was not Docker's own profile. Addresses and process ids differ there, so the hash covered only the node, number
and virtual time of each call. Each target ran six times with one seed, 120 transactions, and a kill and restart of each node.

| target | equal runs with namespaces and random addresses | with neither |
| --- | --- | --- |
| Badger (Go) | 6 of 6 | 6 of 6 |
| etcd (Go), three nodes | 6 of 6 | 6 of 6 |
| RocksDB's shim (JVM) | 6 of 6 | 6 of 6 |
| the stand-in, three JVMs | 6 of 6 | 6 of 6 |
| PostgreSQL 18 | all differ | all differ |
| MariaDB 10.11 | all differ | all differ |

All six targets ran and recovered, so virtual time, the network and the faults need neither feature. I had expected random addresses to
break the JVMs, and they did not. I did not find out where PostgreSQL and MariaDB diverge; the first column shows that addresses suffice.

Isolation did fail. Each PostgreSQL run left a System V segment and two files in the host's /dev/shm, and the JVMs shared
/tmp/hsperfdata_nobody. Without a PID namespace, a restarted server that signals the PID in a stale lock file could also hit another process
of the same user.

## Decision

Without namespaces the sandbox is unavailable, and the message names the refused step. Keeping isolation there would need a rewrite of
every path, System V key and process id, and nothing could clean up after a kill of the JVM.

With namespaces but without `personality`, as under Podman's profile, it is unavailable too. That case keeps isolation and could serve Go and
JVM targets, but needs a trace hash without addresses, which detects a divergence later. It is the cheapest next step if users have
that platform.

Since then the [private view of the host's files](bug-sandbox-shared-files.md) has also come to depend on mounts. The determinism check would not
notice its absence, because two instances share a file only when they run together. So there is still no such mode, and the project ships a seccomp
profile instead. Under moby's default profile, loaded with libseccomp, the sandbox names `unshare` and that profile as its cause.
