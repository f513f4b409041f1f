# Whose clock decides a deadline

## Problem

Cluster time stops while there is no leader. A deadline was converted to it by the median offset of the leader's wall clock over 30 s, and a new
leader used the offset of the submission until its window was full. Outside checks found three faults:

- After outages, reports came 13 to 61 s late, because the stored offset omitted the outages.
- A leader whose clock was 2 h ahead ended a campaign three minutes early. Making that reversible did not help, since `submit --wait` exits at `finished`.
- A leader 2 h behind used that reversibility, and two finished campaigns fuzzed again.

## Options

| option | result |
| --- | --- |
| Trust a new leader's clock at once | Fixes the first fault and worsens the second. A leader alone cannot tell an outage from a clock that is ahead. |
| Followers measure the outage on their monotonic clocks | Not built. It fails when the new leader has restarted, which is the usual end of a long outage, and when the first leader's clock is wrong. |
| The median of the replicas' clocks | Not built. With one replica, or two of three, there is no majority. |
| The median of the leader, the workers and the admin clients | Chosen. Each request carries its sender's time, so it needs no new message. The deadline was typed by the submitter, whose clock now has a vote. |

Of two middle values, the one nearer to the previous result wins, so one worker suffices to outvote a leader whose clock steps. A first design delayed
changes of the median by 15 s. That would have let a leader with a wrong clock and no callers end the first campaign that it was given. The delay now
applies to each clock's own steps, and a new clock counts at once.

In virtual time, a campaign ends in the second of its deadline after two outages of 60 s, and with the leader 2 h ahead or behind.

## Left

A leader with a wrong clock that no worker or admin has called for a minute believes itself. Displayed times and the retention of bundles use the leader's own clock.
