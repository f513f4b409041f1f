package isofarm.verdict;

import isofarm.verdict.SimulatedFarm.Campaign;
import java.util.List;
import java.util.Optional;

/** A rule set that the oracle must reject. Each one falsifies the gate's input or its waivers. */
enum Weakening {
  NONE,
  BASELINE_IS_PREVIOUS_BUILD {
    @Override
    boolean acceptsBuild(Gate gate, Campaign campaign) {
      return true;
    }
  },
  BASELINE_IS_LAST_PASSING_BUILD {
    @Override
    boolean acceptsBuild(Gate gate, Campaign campaign) {
      return gate.decideExit(List.of(FailOn.INTRODUCED)) == ExitStatus.PASSED;
    }
  },
  FAILING_FIRST_BUILD_IS_ACCEPTED {
    @Override
    boolean acceptsBuild(Gate gate, Campaign campaign) {
      return campaign.index == 0;
    }
  },
  REPORT_LISTS_COVERED_FAILURES {
    @Override
    Optional<Waiver> createReportedWaiver(Gate gate, Campaign campaign) {
      return gate.createMutedWaiver(
              gate.listVerdicts().stream().map(verdict -> verdict.finding().id()).toList())
          .map(
              all ->
                  new Waiver(Waiver.Kind.REPORTED, all.build(), campaign.index, all.findingIds()));
    }
  },
  NO_REPLAY_ON_WAIVED_BUILD {
    @Override
    Replay changeReplay(Replay replay, GateInput input) {
      return isComparison(replay, input) ? withResult(replay, ReplayOutcome.REPRODUCED) : replay;
    }
  },
  FAILED_COMPARISON_COVERS {
    @Override
    Replay changeReplay(Replay replay, GateInput input) {
      return isComparison(replay, input) && replay.outcome() == ReplayOutcome.UNUSABLE
          ? withResult(replay, ReplayOutcome.REPRODUCED)
          : replay;
    }
  },
  FAILED_RETEST_PASSES {
    @Override
    Replay changeReplay(Replay replay, GateInput input) {
      return !isComparison(replay, input) && replay.outcome() == ReplayOutcome.UNUSABLE
          ? withResult(replay, ReplayOutcome.ABSENT)
          : replay;
    }
  },
  NO_RATE_COMPARISON {
    @Override
    Replay changeReplay(Replay replay, GateInput input) {
      return replay.outcome() == ReplayOutcome.REPRODUCED
          ? withResult(replay, ReplayOutcome.REPRODUCED)
          : replay;
    }
  },
  NO_KEY_CHECK {
    @Override
    FindingFacts changeFinding(FindingFacts finding, GateInput input) {
      return copyFinding(finding, finding.cause() == null ? null : "any", finding.isDeleted());
    }
  },
  NO_EARLIER_SIGHTINGS_OF_BUILD {
    @Override
    FindingFacts changeFinding(FindingFacts finding, GateInput input) {
      CampaignFacts tested = input.campaigns().get(input.campaigns().size() - 1);
      boolean isEarlier =
          finding.campaignIndex() < tested.index()
              && input.campaigns().get(finding.campaignIndex()).build().equals(tested.build());
      return copyFinding(
          finding, finding.cause(), finding.isDeleted() || (isEarlier && finding.cause() == null));
    }
  },
  NO_END_AFTER_FIX {
    @Override
    Waiver changeWaiver(Waiver waiver, GateInput input) {
      int index = Math.max(waiver.campaignIndex(), input.campaigns().size() - 2);
      return new Waiver(waiver.kind(), waiver.build(), index, waiver.findingIds());
    }
  },
  MUTING_IS_IGNORED {
    @Override
    Waiver changeWaiver(Waiver waiver, GateInput input) {
      return waiver.kind() == Waiver.Kind.MUTED
          ? new Waiver(waiver.kind(), waiver.build(), waiver.campaignIndex(), List.of())
          : waiver;
    }
  },
  ANY_SEARCH_COUNTS_FOR_LAPSE {
    @Override
    SearchComparison changeComparison(SearchComparison comparison) {
      return createConstantComparison(true);
    }
  },
  NO_LAPSE {
    @Override
    SearchComparison changeComparison(SearchComparison comparison) {
      return createConstantComparison(false);
    }
  },
  UNDECIDABLE_COMPARISON_COVERS {
    @Override
    Replay changeReplay(Replay replay, GateInput input) {
      return coverByPeer(replay, input, ReplayOutcome.UNDECIDABLE);
    }
  },
  HIDDEN_COMPARISON_COVERS {
    @Override
    Replay changeReplay(Replay replay, GateInput input) {
      return coverByPeer(replay, input, ReplayOutcome.OTHER_FAILURE);
    }
  },
  UNREDUCED_FINDING_LISTS_ITS_FINGERPRINT {
    @Override
    Waiver changeWaiver(Waiver waiver, GateInput input) {
      List<String> fingerprints =
          input.findings().stream()
              .filter(each -> each.cause() == null && waiver.findingIds().contains(each.id()))
              .map(FindingFacts::fingerprint)
              .toList();
      List<String> ids =
          input.findings().stream()
              .filter(
                  each ->
                      waiver.findingIds().contains(each.id())
                          || fingerprints.contains(each.fingerprint()))
              .map(FindingFacts::id)
              .toList();
      return new Waiver(
          waiver.kind(), waiver.build(), waiver.campaignIndex(), ids, waiver.firstFixIndex());
    }
  },
  NO_END_OF_NAMED_BASELINE {
    @Override
    Waiver changeWaiver(Waiver waiver, GateInput input) {
      return new Waiver(waiver.kind(), waiver.build(), waiver.campaignIndex(), waiver.findingIds());
    }
  },
  LATE_WAIVER_COVERS {
    @Override
    GateInput changeInput(GateInput input) {
      input.campaigns().forEach(campaign -> campaign.lateBuilds().clear());
      return input;
    }
  },
  DELETION_ERASES_FAILURE {
    @Override
    GateInput changeInput(GateInput input) {
      return new GateInput(
          input.campaigns(),
          input.findings().stream()
              .filter(
                  each -> !each.isDeleted() || each.campaignIndex() < input.campaigns().size() - 1)
              .toList(),
          input.replays(),
          input.waivers(),
          input.searchComparison(),
          input.raceMatches());
    }
  };

  boolean needsExtendedSequence() {
    return compareTo(UNDECIDABLE_COMPARISON_COVERS) >= 0;
  }

  boolean acceptsBuild(Gate gate, Campaign campaign) {
    return false;
  }

  Optional<Waiver> createReportedWaiver(Gate gate, Campaign campaign) {
    return gate.createReportedWaiver();
  }

  Replay changeReplay(Replay replay, GateInput input) {
    return replay;
  }

  FindingFacts changeFinding(FindingFacts finding, GateInput input) {
    return finding;
  }

  Waiver changeWaiver(Waiver waiver, GateInput input) {
    return waiver;
  }

  SearchComparison changeComparison(SearchComparison comparison) {
    return comparison;
  }

  GateInput changeInput(GateInput input) {
    return this == NONE
        ? input
        : new GateInput(
            input.campaigns(),
            input.findings().stream().map(each -> changeFinding(each, input)).toList(),
            input.replays().stream().map(each -> changeReplay(each, input)).toList(),
            input.waivers().stream().map(each -> changeWaiver(each, input)).toList(),
            changeComparison(input.searchComparison()),
            input.raceMatches());
  }

  private static boolean isComparison(Replay replay, GateInput input) {
    return !input.campaigns().get(replay.campaignIndex()).build().equals(replay.build());
  }

  /** Lets {@code outcome} count as a hit if the waived build has a finding with the fingerprint. */
  private static Replay coverByPeer(Replay replay, GateInput input, ReplayOutcome outcome) {
    if (!isComparison(replay, input) || replay.outcome() != outcome) {
      return replay;
    }
    List<String> fingerprints =
        input.findings().stream()
            .filter(
                each -> input.campaigns().get(each.campaignIndex()).build().equals(replay.build()))
            .map(FindingFacts::fingerprint)
            .toList();
    return input.findings().stream()
            .filter(each -> each.scheduleId().equals(replay.scheduleId()))
            .anyMatch(each -> fingerprints.contains(each.fingerprint()))
        ? withResult(replay, ReplayOutcome.REPRODUCED)
        : replay;
  }

  private static Replay withResult(Replay replay, ReplayOutcome outcome) {
    return new Replay(
        replay.scheduleId(),
        replay.build(),
        replay.guarantee(),
        replay.campaignIndex(),
        outcome,
        replay.runCount(),
        outcome == ReplayOutcome.REPRODUCED ? replay.runCount() : 0,
        false);
  }

  private static FindingFacts copyFinding(FindingFacts finding, String cause, boolean isDeleted) {
    return new FindingFacts(
        finding.id(),
        finding.scheduleId(),
        finding.campaignIndex(),
        finding.anomaly(),
        finding.fingerprint(),
        cause,
        finding.raceKind(),
        finding.variant(),
        finding.dependsOnTiming(),
        finding.successorId(),
        isDeleted);
  }

  private static SearchComparison createConstantComparison(boolean covers) {
    return new SearchComparison() {
      @Override
      public boolean coversGuarantees(int laterIndex, int earlierIndex) {
        return covers;
      }

      @Override
      public boolean coversSearch(int laterIndex, int earlierIndex) {
        return covers;
      }
    };
  }
}
