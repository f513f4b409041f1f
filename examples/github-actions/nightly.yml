# Copy to .github/workflows/. The runner needs isofarm on its PATH, and a route to the replicas.
# If the first night finds bugs, run `isofarm accept nightly` once. Later nights then fail for added bugs.
name: Nightly isolation campaign
on:
  schedule:
    - cron: "0 22 * * *"
  workflow_dispatch:
permissions:
  contents: read
jobs:
  campaign:
    runs-on: self-hosted
    timeout-minutes: 600
    steps:
      - uses: actions/checkout@v4
      - name: Build the directory that target.bundle names
        run: make
      - name: Run the campaign
        env:
          # The output of: tar -cz -C cluster/admin . | base64
          ADMIN_CONFIG: ${{ secrets.ISOFARM_ADMIN_CONFIG }}
        run: |
          config=$(mktemp -d -p "$RUNNER_TEMP")
          base64 -d <<<"$ADMIN_CONFIG" | tar -xz -C "$config"
          isofarm submit nightly.yaml --config "$config" --wait --fail-on introduced --out report
      - name: Show the summary
        if: always() && hashFiles('report/summary.md') != ''
        run: cat report/summary.md >>"$GITHUB_STEP_SUMMARY"
      - uses: actions/upload-artifact@v4
        if: always()
        with:
          name: isofarm-report
          path: report
