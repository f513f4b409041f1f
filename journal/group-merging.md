# Merging groups by experiment

## Problem

On 400 cores, 14 bugs of the native engine gave 84 groups. [Rules for names](race-groups.md) had not converged, so an experiment now decides whether two cases have one bug. This entry is about what surrounds
that experiment: which pairs get it, when a result merges two groups, and why a merge cannot change a verdict.

## Which pairs

One failing case stands for each cause key. It is matched with the 12 most similar earlier keys, at most 3 of one group. A result is stored by its two keys and kept for good, so a later night repeats nothing.

| option | experiments for 84 keys | why not |
| --- | ---: | --- |
| all pairs of cases | over 20,000 | Most cases are variants of a few keys. |
| all pairs of keys | 3,486 | It grows with the square, at 3 s each. |
| each key with one case of each group, in turn | fewest | It is serial, and a drain has hundreds of idle slots but few seconds. |
| the 12 most similar keys, side by side | at most 1,008 | chosen |

The first night on 400 cores had 34 keys, since their names had improved too. It ran 237 experiments of 3.2 s on average and 14 s at worst, or 1.6% of the fuzzing time's cores, and ended with 22 groups and
2 provisional ones. 44 experiments decided nothing, all because of three cases.

A later night gave 21 groups for 13 bugs, and 25 for the 8 bugs of an engine that the experiment was not tuned on. Its 37 matches merged no two bugs, by labels from replays with single bugs.

No exit code depends on these jobs. A drain waits for them until 8 s after its last case, and the next campaign runs what remains. The further experiments of a key that has joined a group are optional.

Deriving the jobs runs under the state's lock after each result. With 120 keys and 720 findings it took 21 ms while all experiments were open and 3.5 ms afterwards, beside 6.5 ms for the gate. That was with a
simple similarity. The final one matches regular expressions, so its values are cached.

## When to merge

Merging at the first match lets one case with two bugs connect their groups. Refusing after any mismatch would merge little, because the experiment misses some true pairs. A merge therefore needs two
matching keys of each group, or all that were tried if those are fewer. An open experiment counts as tried.

A merge also needs equal status, `introduced`, muting and exit codes, and no build that has one group without the other. A new form of a reported bug is therefore `new` for one night, and merges on the next from
the stored result. Merging it at once would either show an old group as `new`, or show `still-failing` beside exit code 1 for `--fail-on new`.

## A merge did change exit codes

The gate reads keys and not groups, so I assumed that a merge cannot change a verdict. A differential test refuted that. It runs the same six random nights with and without merges, with an experiment that always
answers "one bug", and with keys that two bugs share.

| design | series with another exit code |
| --- | ---: |
| an automatic merge is a user's merge without its mutings | 3 of 300 |
| the policy that separates findings sees the groups without automatic merges | 4 of 700 |
| so does the search for a group's first bad build | 0 of 900 |

Each difference turned a 1 into a 0. A finding that has a muted key is separated from that muting if some build has the group's bug and lacks the finding. In a merged group, the members of other keys hid that
evidence, or the replays that give it were never run. An automatic merge now only affects what is shown and what a user's command acts on.

## Titles

The first rule preferred any cause with a location. On 400 cores it named a crash that needs only a power loss after the thread that 1 of its 25 cases happened to suspend. A cause without overlapping steps now goes first,
then one with a location, and then the one with the most findings.

## Left as it is

- A build that fixes one form of a merged group does not undo the merge. On a rebuilt target, an obscure form often passes although the bug remains.
- Two groups that each have a muting are never merged, since `unmute` could then no longer tell them apart.
- A key whose first reliable case decides nothing is not tried with its other cases.
