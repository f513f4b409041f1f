# A case that a corrected checker allows fails its unchanged build

Open. Found by reading the gate; not reproduced with the programs, since it needs two releases with different checker rules.

A retest first checks the stored history under the present rules, and answers `allowed` if it is no anomaly. The gate asks for no retest
of a finding that is known to fail on the tested build, so that check never runs there. A changed `model` or `isolation` is not affected,
because evidence is kept for each of them.

`ALLOWED` already overrides `REPRODUCED` when evidence is pooled. Two fixes are possible, and neither was tried: retest the cases of an
unchanged build too, which costs replays on every retry, or make the version of the checker's rules a part of `Guarantee`.
