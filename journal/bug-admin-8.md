# Options named like keys were published

- **Found by:** An independent model tester.
- **Symptom:** The values of `--auth-key`, `--signing-key`, `--requirepass` and others were in reports and in the read token's definition.
- **Cause:** Only eight prefixes of `key` were known, and `pass` was not.
- **Fix:** Every name that ends in `key` or `pass` counts, except `bypass`. Since `--sort-key=id` is no secret, a value that is one short word may
  still have alternatives, and one such as `on` or `1` is not replaced in logs.
  The new names have their own numbers, as in `ISOFARM_CREDENTIAL_KEY_1`. A model tester showed that one sequence gave a stored build the wrong password.
- **Test:** `SecretsTest.valueOfAnyKeyOrPasswordIsHidden` and `modeThatIsNamedLikeAKeyGarblesNoLogAndMayHaveAlternatives`.
- **Cost:** More cases need `--campaign` or a variable for their replay.
