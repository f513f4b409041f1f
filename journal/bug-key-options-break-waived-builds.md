# Names that end in `key` made waived builds unusable

An independent model tester found two regressions of the masking of such names. Each gave exit code 3 on every night to a build with only a muted bug.

- **`--shard-key=customer_id` pinned the server,** because the program contains that word and so seemed to hold a secret. The next rebuild then changed a pinned file.
  After a name that need not be a credential's, a value that consisted of words then no longer made a file secret.
- **`AUTH_KEY` in `env` renumbered the credentials.** The last release did not know that name, and stored `ISOFARM_CREDENTIAL_1` for a later URL, where this one defined only `_2`. Such variables no longer take a number.

## The second round

A second model tester broke the first fix. `customerID` was no identifier, a changed `--shard-key` left the waived build without its variable, and an inline password `postgres` pinned a program with that word.
The fix had also made a third class of value, which was kept out of the stored command but not out of stored files. `--cluster-key=correct-horse-battery` could leak that way.

Now `KeyModes` makes one decision. A value is a mode, which is stored and pins nothing, or a credential. A credential that the published target shows anyway, as the user's name, pins nothing either.

| option | why not, or why |
| --- | --- |
| Every identifier after `key` or `token` is a mode. | A passphrase has the same form, and would be in `--out`. |
| Store the file with a reference instead of the value. | The context reveals a value that occurs by chance. |
| Encrypt the file with the value, which the build needs anyway. | Each stored file would confirm a guess of the password. |
| **An identifier is a mode after a name for a key of the data, such as `shard`, `sort` or `partition`.** | Chosen. A name that the list lacks costs exit code 3, and no leak. |

That cost is the open bug unknown-key-option-is-secret. `--colocation-key=customer_id` pins a program with that word again, since nothing tells it from a passphrase.
A first version took any letters for an identifier, and an existing test showed that it stored `KqZvXpL7`.
The second paired each listed word with `token` too, and a model tester showed that it stored `--join-token`. A token now needs `per` before it, and `join` and `group` are off the list.
A credential that consists of words would still be stored after a listed name, such as `--primary-key`. That is the open bug data-key-passphrase-is-stored:
`correct_horse_battery` has the form of `customer_order_id`, so masking it would bring back exit code 3 for ordinary columns.

## Names that end in `pass`

A model tester found that `{"gc_rows_per_pass":4096}` counted as a password, and so did `--gc-rows-per-pass=4096`. A changed amount left the muted build without its variable.
`per` and `pass` now name an amount, as `per` and `token` do. In one run of each form, the exit code went from 3 to 0.
The same tester found that `{"dbPass":"VALUE"}` was stored, because the check for a preceding letter ignored the case. `Pass` with a capital now ends a credential's name.
`{"compaction_pass":"incremental"}` remains a credential, and `compactionPass` has become one, since nothing tells them from `db_pass`. That belongs to unknown-key-option-is-secret.

The tests are `KeyModesTest`, `SecretsTest.valueIsEitherStoredOrMakesAFileSecret`, `passwordThatEveryCaseShowsMakesNoFileSecret` and `variableThatIsNamedLikeAKeyChangesNoNumberOfFormat5`.

## Whether one rule can serve both sides

`compaction_pass` and `compactionPass` are now names of the data, like `--shard-key`: after a listed word for a pass over the data, words and numbers are modes. Any other value there is still a credential.
The test is `KeyModesTest.modeOfAPassOverTheDataIsStoredAndMakesNoFileSecret`. A rebuild with a muted bug and that word in its program now exits with 0. The cost is that a passphrase after such a name is stored, as after `--primary-key`.

I looked for a rule without lists. Each fails on one of the tests' inputs:

| Rule | Counterexample |
| --- | --- |
| `pass` is a password only after a listed word such as `db`. | It stores `"keeper_pass":"correct-horse-battery"`. A name that the list lacks is then a leak, and not exit code 3. |
| Only the value decides: up to two words are a mode. | It stores `"bot_token":"correct-horse"`, and hides `--primary-key=customer_order_id`. |
| A value that the program contains is a mode. | It stores a credential that a script or its configuration repeats. |
| Every such value is a credential, and a waived build without its own gets today's. | An option that widens a muted bug passes. |

No rule can be right for both. `run` has only `--out` to start a waived build from, so after a change of the option, the old value must follow from `--out` if it is a mode, and must not if it is a credential.
`--primary-key=customer_order_id` and `--primary-key=correct_horse_battery` differ only in their meaning, as `"rebalance_pass":"incremental"` and `"db_pass":"swordfish"` do.
So unknown-key-option-is-secret and data-key-passphrase-is-stored both stay, and only the user can decide, with `{secret:NAME}` or another name.
