# From the morning's report to the commit

A trial in a browser showed that a case page explained its bug, and that nothing after it worked: the copied command ran
only in the submitter's directory, groups could be edited only with the token that starts commands on every worker, and
pages never updated.

## Since when

The verdict matrix has a column only for campaigns after a group's discovery, so a new group had no last good build, which
is exactly when one is needed. "The previous night did not find it" is no evidence: a rare bug is missed on most nights.

- Adding retests to the earlier campaigns' columns would have reused the most code. It was rejected because it rewrites
  published reports, and turns a `new` group into `still-failing`, which `--fail-on new` then ignores.
- A binary search over the retained bundles looks cheaper and is not. A reproduction takes 1 fresh replay, and an absence
  at least 40. Going back one build at a time pays for one absence; a binary search over 16 builds pays for up to 4.

So a `backdate` job walks back, skips builds that do not start, and stores two campaign ids on the finding. It has the
priority of a retest. Its replays are not spread over other slots, so with starts of 30 s an absence takes 20 minutes and
may not finish in the drain. That changes no exit code.

## `bisect`

It is `Retest.retestCase` with other exit codes, so it inherits the run count from the case's rate, the serial run and the
neighbors. The trap is the usual exit code 2: git takes 1 to 127 for "bad", so a mistyped case path would have blamed the
oldest commit without any warning. Every error is therefore 128. A failing `make` exits with 2 as well, hence `--build`.
`BisectIT` plants a bug that only every 25th process has; the 20 replays of a confirmed case would call it good.

## Replay by id

A case file can come from anyone, so its stored command still needs `--yes`. An id does not ask, but takes the target from
the campaign's definition, which only an administrator can submit, and not from the case's origin, which a worker uploads.
The cost is that the read token can now download builds.

## Dashboard

- Cross-site requests. `SameSite=Lax` does not separate ports or subdomains; the browser test posts from another replica's
  port and the cookie is sent. A form token would have to pass through every template. `Sec-Fetch-Site: same-origin` is one
  check, and browsers send it over HTTPS and on loopback, the only two ways to reach a replica. Comparing `Origin` with
  `Host` breaks behind a proxy.
- Updates. `<meta refresh>` loses the scroll position, open details and a half-typed note. The script fetches the same
  URL and replaces only the sections whose markup changed, so there is no second rendering path and no push channel.
- 4 of 12 simultaneous requests got 429 because the limit of 8 refused instead of queueing. Now 48 wait for 8 permits.

## Webhooks

One payload cannot serve all: Google Chat refuses unknown fields, Discord needs `content`, and a Teams workflow answers
with success and then fails without `attachments`. The service is recognized by the URL's path, not its host, so that relays
and mocks work and no campaign key is needed. No real service was called.

## Deployment

The manifests were applied with strict validation and the `restricted` pod security profile to a local Kubernetes API
server without nodes.
The container file was built with Buildah on a Debian 12 base from `debootstrap`, in a chroot, and the demonstration gave
its 3 groups there as user 10001.

## A trial by a second reader

Four nights on a TLS cluster (a correct build, a bug that the workload could not reach, a build that does not start, and
two bugs) gave the right first bad and last good build for both groups. These defects were found and fixed:

| defect | cause | fix |
| --- | --- | --- |
| A split turned a finished campaign back to `draining`. | Backdating had one required task per group, so an edit added work. `group --out` starts no worker to do it. | One task per cause. The cost: after a split within one cause, only the group with the backdated case has a last good build. |
| `run` with a `\|` in the webhook URL sent nothing, and logged the URL under `--out`. | The campaign file had a looser check than the coordinator, and `run` passes the URL by environment, past the second check. The first check also quoted a URL that it refused. | One check, by the HTTP client's own parser, which quotes nothing. |
| A link to a merged group gave 404. | Reports did not say where a group went. | `former_ids`, and a redirect on the dashboard. |
| A campaign name with a slash had no dashboard URL. | The path was decoded before it was split. | Only the name is decoded. |
| `bisect` with a mistyped `--campaign` exited with 125, which skips every commit. | Any error of the campaign file counted as a broken build. | A file that is missing after `--build` ends the bisection. |

A group that has only pending findings sends no webhook. The link in a webhook of `run` works only until the run ends.
