# Secrets of a target

## Problem

A failed start wrote `settings.password` into four report files, through the command line in its message. Every case held the values of
`env`, and the read token could fetch them.

## Options

| Option | Result |
|---|---|
| Only a reference, `{secret:NAME}`, that the worker resolves | Not enough: existing campaign files would go on leaking. |
| Hide only `env` values with names like `PASSWORD` | Rejected for cases and the read token, since a name can be anything. |
| Replace literal secrets by references wherever a target is copied for others | Chosen. A stored target can still be started, with those variables set. |
| Mask every `env` value in logs | Rejected: `1` or `off` would garble them. Values of 8 characters or more are masked, and shorter credentials as whole words. |
| In `run`, keep all `env` values out of the cluster's state | Rejected: `env` often selects the build, so the control and the build's identity need the old values. Only credentials are moved to the workers' environment. |

The origin of a finding is hidden when it is created, not when it is read, so files of earlier versions open unchanged. Findings that
such a version stored therefore still hold their secrets.

## Stopping `run`

Ctrl-C reaches the replicas and workers too. Starting them in their own sessions would shield them, but Ctrl-Z would no longer stop
them. Instead `run` restarts the replicas, as after any exit, cancels the campaign and writes the report.
