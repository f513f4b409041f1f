# A campaign of the submit token can read the worker token

- **Found by:** A model review of the journal and the manual.
- **Symptom:** The changelog said that the submit token cannot affect other campaigns, and the manual that it cannot read secrets. Its commands run
  under the worker's account.
- **Cause:** A target needs no less than that account has. It can read the token file, the `{secret:NAME}` variables and the cached builds, and can
  signal other campaigns' targets.
- **Fix:** None is possible inside an unprivileged worker. Deleting the file after the start leaves the process's memory, the cache and the signals. A
  mount or user namespace would hide some of them, but native runs exist for the machines that refuse namespaces. A second account needs root. A token for each task still needs a lasting one to ask for tasks, and the sandbox passes reads of the machine's files through. The
  claims were wrong, so the manual and the changelog now say what the token is: a guard against mistakes, and a login to the workers. Untrusted code
  needs a cluster of its own.
  One consequence is closed: `replay ID` started a stored command without asking, because only an administrator could submit one. It now asks for a campaign of the submit token.
- **Test:** `SubmitIT.replayAsksBeforeItStartsACommandOfTheSubmitToken`. `SubmitTokenTest` covers what the API refuses.
  `SubmitIT.targetOfTheSubmitTokenCannotReadTheWorkerToken` shows the leak, and is expected to fail.
- **Cost:** None.
- **Later:** This is no fault of a replica, but a hostile user, so no minority bounds it. The argument above omits Landlock, which needs neither root nor a namespace. It could deny the token file and the worker's memory
  on Linux 5.13, and signals on 6.12. It was not built. It would need the sandbox's supervisor to obey the same rules, and older or restricted kernels would stay open. It would also not separate campaigns:
  any campaign may name any variable of the worker in `{secret:NAME}`, and native targets share the loopback interface. So the leak can be narrowed on some machines, but not closed on all that isofarm supports.
