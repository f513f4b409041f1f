# A slow target with one instance on each worker. The workers need isofarm on their PATH.
target:
  command: [isofarm, standin, --port, "{port}", --engine, snapshot, --bug, last-commit-only,
            --statement-delay, 100ms, --start-delay, 30s]
  max_instances: 1
isolation: snapshot-isolation
duration: 20m
