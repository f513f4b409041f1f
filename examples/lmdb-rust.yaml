# LMDB behind a Rust shim. Expected: no anomaly.
# Build it first: cd examples/lmdb-rust-shim && cargo build --release --target-dir build
target:
  command: [lmdb-rust-shim/build/release/lmdb-rust-shim, "{port}", "{data_dir}"]
isolation: serializable
duration: 30s
