# A token for pull requests

The jobs of pull requests needed the admin token, which also deletes findings, restores backups and cancels the night.

A campaign records only whether it came with the submit token. One token for each team would need a list of tokens in the replicated state, and
commands to manage it; the file `submit.token` reaches existing clusters through `init`, like the others.

Owning a campaign was not enough. A campaign under the night's name could be that name's latest verdict, end a muting, or make a bug no longer
`new`. So the state machine refuses the submit token a name that the admin token has used.

The token is no sandbox: its campaigns run commands on the workers, under the account that can read the worker token.
