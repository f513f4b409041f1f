"""Judges the unknown outcomes of a repeated case. The export inserts this module into replay.py."""

from __future__ import annotations

import math
from collections import Counter

# These limits equal those of the classes UnknownOutcomeRates and UnknownOutcomeCheck.
MAX_UNKNOWN_COMMIT_RATE = 0.1
MAX_CLOSE_RATE = 0.01
NEGLIGIBLE_CLOSE_RATE = 0.0001
MAX_CLOSE_RATE_RATIO = 3
ERROR_PROBABILITY = 1e-9
SUFFICIENT_OUTCOME_COUNT = 200
MAX_SAMPLED_STATEMENT_COUNT = 500_000
REFERENCE_VERBS = ("BEGIN", "GET", "GETFORUPDATE", "SCAN", "PUT", "APPEND", "DELETE", "COMMIT")


class OutcomeRates:
    """How often the server closes a connection or answers -UNKNOWN, over all runs."""

    def __init__(self) -> None:
        self.statement_counts: Counter[str] = Counter()
        self.outcome_counts: Counter[tuple[str, str]] = Counter()
        # The verbs whose latest statement had an unknown outcome, so that an outage counts once.
        self.failing_verbs: set[str] = set()
        self.sampled_statement_count = 0
        self.sampled_outcome_count = 0

    def count_statement(self, verb: str, outcome: str | None, follows_idle_time: bool) -> None:
        """outcome is -CLOSED, -UNKNOWN, or None if the statement has a known outcome."""
        self.sampled_statement_count += 1
        self.sampled_outcome_count += bool(outcome)
        if follows_idle_time or (outcome and verb in self.failing_verbs):
            return
        self.statement_counts[verb] += 1
        if outcome:
            self.outcome_counts[verb, outcome] += 1
            self.failing_verbs.add(verb)
        else:
            self.failing_verbs.discard(verb)

    def needs_samples(self, verb: str, outcome: str) -> bool:
        """Returns whether outcome has occurred at verb, and may yet prove too frequent."""
        return (
            self.outcome_counts[verb, outcome] > 0
            and self.sampled_outcome_count < SUFFICIENT_OUTCOME_COUNT
            and self.sampled_statement_count < MAX_SAMPLED_STATEMENT_COUNT
        )

    def is_excessive(self, verb: str, outcome: str) -> bool:
        hit_count, statement_count = self.outcome_counts[verb, outcome], self.statement_counts[verb]
        if outcome == "-UNKNOWN":
            return exceeds_rate(hit_count, statement_count, MAX_UNKNOWN_COMMIT_RATE)
        if exceeds_rate(hit_count, statement_count, MAX_CLOSE_RATE):
            return True
        # Given their sum, the closed connections of two verbs divide binomially.
        weight = MAX_CLOSE_RATE_RATIO * statement_count
        return exceeds_rate(hit_count, statement_count, NEGLIGIBLE_CLOSE_RATE) and any(
            exceeds_rate(
                hit_count,
                hit_count + self.outcome_counts[other, outcome],
                weight / (weight + self.statement_counts[other]),
            )
            for other in REFERENCE_VERBS
            if other != verb
        )


def exceeds_rate(hit_count: int, trial_count: int, rate: float) -> bool:
    """Returns whether Chernoff's bound rules out a hit probability of at most rate."""
    if hit_count <= rate * trial_count:
        return False
    terms = (hit_count, rate), (trial_count - hit_count, 1 - rate)
    log_ratio = sum(count * math.log(count / (share * trial_count)) for count, share in terms if count)
    return log_ratio > -math.log(ERROR_PROBABILITY)
