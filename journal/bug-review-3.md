# review-3 (open): concurrent large uploads block each other

- **Found by:** an independent model tester of the fixes.
- **Symptom:** With a heap of 1 GB, 1 of 12 findings of 110 MB was acknowledged in 60 s; 1a22492c took 14 s for all.
- **Cause:** By reading: a request holds its body's heap reservation while it waits for that of decoding.
- **Fix:** None yet. Bodies need a separate budget.
- **Test:** None yet.
