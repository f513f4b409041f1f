# record-10: A deletion ended `submit --wait`

- **Found by** an independent model tester who checked a record of clients' requests.
- **Symptom.** It exited 2 with `unknown finding`.
- **Cause.** The finding was deleted between a report and the download of its files.
- **Fix.** The command fetches the report again.
- **Test.** `SubmitIT`.
