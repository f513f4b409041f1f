# The stand-in database with one bug on:  ./isofarm run examples/standin.yaml
target:
  command: [../isofarm, standin, --port, "{port}", --data-dir, "{data_dir}", --engine, snapshot, --bug, last-commit-only]
isolation: snapshot-isolation
duration: 20s
