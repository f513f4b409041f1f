# SQLite behind a Python shim. Expected: no anomaly.
target:
  command: [python3, sqlite-shim/serve.py, "{port}", "{data_dir}"]
isolation: serializable
duration: 30s
