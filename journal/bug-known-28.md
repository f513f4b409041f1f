# known-28: A leader's wrong clock deleted bundles and ended campaigns

- **Found by** a review of the journal.
- **Symptom.** A leader whose clock was a week ahead deleted bundles, and one that nobody called believed its own clock.
- **Cause.** Retention, and the start of a term, used the leader's wall clock.
- **Fix.** Ticks log the agreed time. Retention uses it, and a leader without a second clock continues it. So an outage counts toward a
  deadline only once a worker or an admin has called. The test of retention had simulated a month by a jump of the leader's clock alone; it
  now lets a month pass.
- **Test.** `WrongClockTest`.
