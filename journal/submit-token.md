# A token for pull requests

The jobs of pull requests needed the admin token, which also deletes findings, restores backups and cancels the night.

A campaign records only whether it came with the submit token. One token for each team would need a list of tokens in the replicated state, and
commands to manage it; the file `submit.token` reaches existing clusters through `init`, like the others.

Owning a campaign was not enough. A campaign under the night's name could be that name's latest verdict, end a muting, or make a bug no longer
`new`. So the state machine refuses the submit token a name that the admin token has used.

Three ways to affect the admin token's campaigns remained. `SubmitTokenTest` showed each before its fix.

| with the submit token | effect | fix |
| --- | --- | --- |
| `priority: 1000000` | The night's share fell below one slot, and its turn came proportionally later. | A priority above 1 is refused. The night can outweigh any number of pull requests with its own priority. |
| the night's name, before its first use | The campaign became the night's baseline, and its verdict made a bug no longer `new`. | Its campaigns form a series of their own. Giving a name to its first user was rejected, since the admin token would then be locked out. |
| the night's idempotency key | The night was refused. | Each token has its own keys. |

Holders of the submit token can still cancel each other's campaigns, and share a name. A long campaign delays a later `--queue` one, and
keeps its slots until its runs end if it has `seeds`. The admin token can cancel both.

The token is no sandbox: its campaigns run commands on the workers, under the account that can read the worker token.
