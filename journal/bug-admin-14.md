# The edit `{"type": "mute"}` unmuted

**Found by** an independent model tester.

**Symptom.** The request got 200 and withdrew the muting.

**Cause.** The primitive field `muted` defaulted to false.

**Fix.** The field is required, and may not be null.

**Test.** `HttpRobustnessTest.muteEditNeedsItsValue`.

**Cost.** A client that omitted `muted` gets an error.
