# Proofs for histories that are invalid with either outcome

## Problem

A read of `[7]` that ends before the only append of 7 begins is invalid under a real-time model. If the append's outcome is unknown, `check`
exited with 3: it ran the checker with the append committed, saw the cycle, and had no proof form for it. Under a model with only session
order it exited with 0, because an assumed commit lost its session. A check under a weaker model also named `strict-serializable` as the
strongest model without an anomaly.

## Options

| option | verdict |
| --- | --- |
| treat an unknown transaction whose write was read as committed, as Elle does | rejected: no proof may count it as committed |
| attach one pair of a write and a read for each such transaction | enough for unique values, but not for a nil read that only an unknown delete explains |
| attach a whole anomaly for each abort (`abort_cases`) | chosen. The verifier checks each branch with its existing rules, on a view of the history in which one outcome is replaced |

An assumed commit has no known end, so no order edge leaves it. Edges into it are sound. The checker keeps its session only if it is the
session's last transaction, which it always is in a Jepsen history.

Transactions whose writes were read need one further check in all. Other unknown writers are split both ways, which is exponential, so only
if there are at most five and the search has already shown that no order exists. Campaigns do neither: their findings must shrink and replay,
and a replay need not repeat an unknown outcome.

## Result

On 12,000 random histories under all ten models, the case analysis gave 94 proofs. The brute-force oracle agreed with each, and the verifier
accepted each on both forms of the history. The verdicts on the reference histories of Elle, elle-cli and GRAIL did not change.

## Fields of Jepsen files

- **`:init`.** As an ordinary transaction it proves too little, since nothing orders it first: the example file stayed serializable. The checker's
  initial version is nil, so the reader exchanges nil and the initial value, and the output exchanges them back. A delete would become a write,
  which has stricter conflict rules, so a key that is deleted is left unchecked.
- **`:version`.** Using it needs a new kind of evidence for a version order, and the field has no agreed meaning. It prevents a pass instead.
- **A completion that differs from its invocation** is refused. Checking both would guess which one the database received.

## Ordered variants of the weak models

Filtering the anomalies of `strong-session-snapshot-isolation` was rejected: the cycle search reports a sample of each component, and that
model infers edges from deletes that read committed does not. The variants get the graph of read committed with order edges instead.
They did not become models of a campaign, since every table of models would have needed them. A read with several possible sources has no edge,
so such a history passes only if it also passes the snapshot model with the same order.
