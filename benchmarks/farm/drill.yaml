# A common and a rare bug in long histories. The workers need isofarm on their PATH.
target:
  command: [isofarm, standin, --port, "{port}", --engine, snapshot, --bug, "read-skew,pair-rare"]
isolation: snapshot-isolation
operations: 500000
duration: 150s
drain_timeout: 2m
