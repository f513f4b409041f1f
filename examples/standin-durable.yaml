# The durable stand-in with one recovery bug on:  ./isofarm run examples/standin-durable.yaml
target:
  command: [../isofarm, standin, --port, "{port}", --data-dir, "{data_dir}", --engine, durable,
            --bug, checkpoint-drops-open-writes]
isolation: serializable
model: strict-serializable
faults: [kill]
duration: 30s
