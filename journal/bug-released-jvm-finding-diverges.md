# Sandboxed findings of a JVM cluster from 4024f1f8 replay with other replies

- **Found by** an independent model tester, who stored 17 sandboxed cases and findings with that release.
- **Showed as:** all 17 still fail, but 4 of the 12 findings of a JVM cluster differ in some reply. The one that was compared is exact on 4024f1f8, and already differs on 9b318ea1.
- **Cause:** not found. **Not fixed,** and no test shows it, since it needs a finding of that release for the installed JDK.
- **Cost:** none, since nothing has changed.
