# Berkeley DB JE 18.3.12. Expected: anomalies around inserts, which are JE's own.
# Build the shim first:  mvn -q -Dquick -DskipTests -pl examples/je-shim -am package
target:
  command: [je-shim/serve, "{port}", "{data_dir}"]
isolation: serializable
duration: 30s
