# A bug that needs 2,000 earlier commits, in a server with no optional feature.
target:
  command: [python3, late_bug_server.py, "{port}", "2000"]
isolation: snapshot-isolation
operations: 40000
duration: 20s
drain_timeout: 3h
