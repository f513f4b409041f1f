# How clients find and keep the leader

## Problem

The first run of 400 protocol-level workers over TLS, on four contended cores, never got a lease. The second reached
32,000 threads in the load generator and used up the machine's process ids.

Three causes fed each other:

1. The JDK's `HttpClient` has an unbounded pool, which adds a thread whenever none is idle. On saturated cores none is.
2. Any reply later than 400 ms made a client probe every other replica, every 400 ms, without waiting for earlier probes.
   Each unanswered probe needed a new connection and so a TLS handshake, which made replies later still.
3. Any failed request switched the client's endpoint, and that cancelled all its other requests and closed their
   connections.

## Changes and what each gained

400 workers over TLS, 3 replicas on 4 cores each, the generator on 20 others, 3 runs each.

| Change | Result |
|---|---|
| One bounded pool for all clients of a process (b0e5ace) | 1,231 threads instead of 32,000. |
| One probe at a time, and calls abandoned only for a confirmed leader (4202e18), alternated with the above | The replicas sent 3.2 to 3.4 replies for each call before the first leases, and now send 1.9 to 2.4. The earlier commit never finished the SIGSTOP step within the run's 50 s, in 3 of 3 runs; this one resumed all workers in 2.4, 2.4 and 3.2 s. SIGKILL did not improve: 2.0 to 2.5 s before, 2.5 s after. |
| Standby connections to the followers, and no long-poll allowance for a request that carries a result (b24ce20); a later run, not alternated, both changes together | SIGSTOP 2.2, 2.2 and 2.3 s. SIGKILL 2.3, 2.6 and 2.8 s. |
| Reading the body of a refused upload (f28215a) | Not timed. Before it, a flood with 363 refusals also had 1,032 redirects with no leader change: the server closed the connection, and clients took that for a failed leader. |

## A wrong guess

After SIGKILL even the fastest worker waits about 2 s, although the election timeout is 0.8 to 1.2 s. I blamed 800 TLS
handshakes on the new leader and added the standby connections. SIGKILL did not get faster. It did get 4,000 to 6,000
replies of status 503 instead of about 1,000, so the clients now spend the election asking followers, and a follower
that is busy answering them may be the slower candidate; I did not confirm that. The connections stay because the worst
SIGSTOP time fell from 3.2 to 2.3 s, and a silent leader is what a power loss looks like.

## Not tried

A blocking HTTP client would cost less CPU for each request. At under three requests a second for each worker, that
matters only to the load generator.
