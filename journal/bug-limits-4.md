# An error with a varying word stored a finding for each sighting

- **Found by:** An independent model tester.
- **Symptom:** A rare `-ERR page read failed: 48213` gave 239 findings for 258 sightings. With a random word, three cores stored 1,223 in 150 s.
- **Cause:** The fingerprint key of an error is its text. Each key must have a stored finding, and a number was masked only if it varied within one run.

| option | why not, or why |
| --- | --- |
| A limit on a campaign's keys, in the coordinator | The next key may be the only copy of a rare failure. A key without a finding also counts as lost, which gives exit code 3. |
| Mask the word in the failure itself | A finding would lose its exact text, and a replay would accept another constant code. |
| **Learn a template in each worker, and use it only as the key** | Chosen. The finding keeps its text, and triage still replays the sightings. |

- **Fix:** Once eight texts of a build differ from each other in the same one to three words, further ones share the key of their template. A text that recurs among the last 64 is
  probably a constant code, and gets its own key, up to 32 for a template.
- **Result:** 12 findings for 270 sightings of the number. With the random word in the sandbox, 17 for 288.
- **A wrong first version** required only that each word varied somewhere among the eight. During a flood of `segment X`, the second unrelated error of two words then got the key `{any} {any}`.
- **Limits:** The bound is for each worker. A failure that occurs once, does not replay, and differs from a flood only in its varying word is sampled with that flood. Nothing observable tells them apart.
  In the sandbox a random word recurs under its seed, so each sighting that triage has time to reduce still gets a group: 10 in three minutes.
- **Test:** `ErrorTemplatesTest`, `NoveltyTest.errorsThatDifferInANumberShareAKey` and `ErrorClassificationTest.numberThatDiffersInEachRunGivesFewKeys`, which counted signatures before.
- **Each verb has its own texts.** A flood of `segment X` at SCAN gave its key to a rare `segment corrupt` at DELETE, and about half of that key's sightings were never replayed. On the real programs an error
  that occurred 153 times was still found, and no attempt produced a rarer one, so only `NoveltyTest.floodOfOneVerbDoesNotHideTheOnlyErrorOfAnother` shows it. At the same verb, an error that does not recur
  among 64 texts is still sampled with the flood. Remembering 65,536 texts would separate it, but lets numbers that recur by chance have up to 33 keys instead of 11.
- **Cost:** Each worker keeps 64 texts for each verb. The matching was not timed.
- **A word is no value of a number.** `segment corrupt` no longer joins a flood of `segment 48213` at the same verb (`ErrorTemplatesTest.wordInPlaceOfTheNumberOfAFloodStaysDistinct`). That costs a flood whose word is sometimes
  a number, such as a hexadecimal one, up to eight more keys. In a flood of names, one more name still looks like the others, which is the limit rare-error-in-a-flood. This was not run on the real programs.
