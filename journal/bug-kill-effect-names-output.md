# kill-effect-names-output: A kill after a renaming was annotated as one after an output

- **Found by** a model tester, in the page of a case.
- **Symptom.** The step "kill node 1 after rename 1" had the effect "occurred after the node's output 1". The first output of that node was another call.
- **Cause.** The effect of a plain kill had one text for all four kinds of counted call.
- **Fix.** It names the kind that the step counts.
- **Cost.** None. Stored cases keep their text, which no replay compares.
- **Test.** `FaultEffectsTest`.
