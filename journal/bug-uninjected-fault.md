# A campaign could pass without one of its faults

- **Symptom:** A short campaign on a slow cluster exited 0 although it had never injected one of its `faults`. The verdict only asked for any fault.
- **Fix:** Exit code 0 needs a step of each listed fault. A campaign without a finding that lacks one is extended, up to three times.
- **Coverage:** With weighted draws, `pause` has about one fault in seven among `kill`, `pause` and `partition`, so ten faults would lack it in about one campaign of five (computed). The first
  outages of each run therefore begin with the listed faults in turn, and the seed rotates that order. With k faults, one run of k outages covers them, and so do k consecutive seeds with one each.
- **Rejected:** Drawing every fault from those not yet injected covers them sooner. But an outage's later faults depend on replies, so the seed would no longer fix the
  first fault of each outage in a native run.
