# Four bugs with distinct causes, from common to rare, under drift. The workers need isofarm on their PATH.
target:
  command: [isofarm, standin, --port, "{port}", --engine, snapshot, --drift, "4",
            --bug, "read-skew,delete-erases-stamp,gc-ignores-readers,pair-rare"]
isolation: snapshot-isolation
duration: 2m
drain_timeout: 3m
