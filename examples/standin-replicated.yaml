# Three stand-in nodes with one bug on:  ./isofarm run examples/standin-replicated.yaml
target:
  nodes: 3
  command: [../isofarm, standin, --port, "{port}", --data-dir, "{data_dir}", --engine, replicated,
            --node, "{node}", --peer-port, "{port:peer}", --peers, "{proxies:peer}",
            --election, single, --bug, retry-applied-twice]
isolation: serializable
model: strict-serializable
faults: [kill, pause, partition]
duration: 1m
