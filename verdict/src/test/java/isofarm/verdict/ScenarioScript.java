package isofarm.verdict;

import static java.util.stream.Collectors.joining;

import isofarm.verdict.SimulatedFarm.Campaign;
import isofarm.verdict.SimulatedFarm.Finding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Interprets the commands of one scenario. src/test/scenarios/README.md describes them. */
final class ScenarioScript {
  private final SimulatedFarm farm = new SimulatedFarm(new Random(1), UnaryOperator.identity());
  private final Map<String, Bug> bugs = new HashMap<>();
  private final Map<String, Build> builds = new HashMap<>();

  /** The options of the present command that it has not read yet. */
  private final Map<String, String> options = new HashMap<>();

  /** Returns the output of {@code line}, which is empty for most commands. */
  String runCommand(String line) {
    List<String> arguments = new ArrayList<>();
    for (String word : line.split(" +", -1)) {
      String[] parts = word.split("=", 2);
      if (parts.length == 2) {
        options.put(parts[0], parts[1]);
      } else {
        arguments.add(word);
      }
    }
    String output = dispatchCommand(arguments.remove(0), arguments);
    if (!options.isEmpty()) {
      throw new IllegalArgumentException("unknown options " + options + " in: " + line);
    }
    return output;
  }

  private String dispatchCommand(String name, List<String> arguments) {
    switch (name) {
      case "bug" -> defineBug(arguments.get(0));
      case "build" -> defineBuild(arguments.get(0), arguments.subList(1, arguments.size()));
      case "campaign" -> {
        return runCampaign(Objects.requireNonNull(builds.get(arguments.get(0)), "unknown build"));
      }
      case "verdict" -> {
        return formatVerdict(farm, evaluateCampaign());
      }
      case "range" -> {
        return formatRange(evaluateCampaign().findRegressionRange(arguments).orElseThrow());
      }
      case "waivers" -> {
        return formatWaivers(evaluateCampaign().listLiveWaivers());
      }
      case "mute" ->
          farm.waivers.add(evaluateCampaign().createMutedWaiver(arguments).orElseThrow());
      case "unmute" -> farm.waivers.removeIf(waiver -> waiver.kind() == Waiver.Kind.MUTED);
      case "accept" -> {
        Campaign campaign = takeCampaign();
        farm.acceptBuild(campaign.build, campaign);
      }
      case "upload" -> farm.addSighting(takeCampaign(), parseDefects(arguments.get(0)), 1);
      case "delete" -> arguments.forEach(id -> farm.findings.get(id).isDeleted = true);
      default -> throw new IllegalArgumentException("unknown command " + name);
    }
    return "";
  }

  private void defineBug(String name) {
    String cause = takeOption("cause", name);
    takeList("form-of").forEach(other -> farm.firstForms.put(cause, bugs.get(other).cause()));
    bugs.put(
        name,
        new Bug(
            name,
            cause,
            takeOption("fingerprint", cause),
            takeFlag("timing", false),
            takeFlag("replays", true)));
  }

  private void defineBuild(String name, List<String> defects) {
    Map<Defect, Double> rates = new LinkedHashMap<>();
    for (String defect : defects) {
      String[] parts = defect.split("@", 2);
      rates.put(parseDefect(parts[0]), parts.length == 1 ? 1 : Double.parseDouble(parts[1]));
    }
    builds.put(name, new Build(name, rates));
  }

  private String runCampaign(Build build) {
    Campaign campaign = farm.startCampaign(build);
    String level = takeOption("isolation", campaign.guarantee.isolation());
    campaign.guarantee =
        new Guarantee(
            level,
            takeOption("model", level),
            takeOption("limits", ""),
            takeOption("timeout", ""),
            "");
    campaign.commitCount = Long.parseLong(takeOption("commits", "" + campaign.commitCount));
    campaign.runCount = Long.parseLong(takeOption("seeds", "" + campaign.runCount));
    campaign.searchWidth = Integer.parseInt(takeOption("search", "1"));
    campaign.targetWidth = Integer.parseInt(takeOption("target", "1"));
    campaign.isComplete = takeFlag("complete", true);
    campaign.hasOutdatedKeys = takeFlag("outdated", false);
    takeList("baseline").forEach(name -> farm.acceptBuild(builds.get(name), campaign));
    takeList("release").forEach(name -> farm.followRelease(builds.get(name), campaign));
    takeList("uncompared").forEach(name -> campaign.uncomparedBuilds.add(new BuildId(name)));
    takeList("late").forEach(name -> campaign.lateBuilds.add(new BuildId(name)));
    long runCount = Long.parseLong(takeOption("runs", "1"));
    long sightingCount = Long.parseLong(takeOption("sightings", "" + runCount));
    for (String defects : takeList("finds")) {
      List<Defect> reachedDefects = parseDefects(defects);
      if (build.getRate(reachedDefects.get(0)) == 0) {
        throw new IllegalArgumentException("build " + build.name() + " lacks " + defects);
      }
      farm.addSighting(campaign, reachedDefects, runCount);
      campaign.sightingCounts.put(reachedDefects.get(0).bug().fingerprint(), sightingCount);
    }
    takeList("retest-finds").forEach(each -> farm.addSighting(campaign, parseDefects(each), 0));
    Gate gate = farm.drainCampaign(campaign, takeConditions());
    if (takeFlag("printed", true)) {
      gate.createReportedWaiver().ifPresent(farm.waivers::add);
    }
    return formatVerdict(farm, gate);
  }

  private SimulatedFarm.Conditions takeConditions() {
    boolean reduces = takeFlag("reduces", true);
    boolean startsControl = takeFlag("control", true);
    String match = takeOption("match", "decided");
    List<String> skipped = takeList("skips");
    Map<String, ReplayOutcome> outcomes = new HashMap<>();
    for (ReplayOutcome outcome : ReplayOutcome.values()) {
      takeList(formatName(outcome)).forEach(selector -> outcomes.put(selector, outcome));
    }
    return new SimulatedFarm.Conditions() {
      @Override
      public boolean reducesFinding(Finding finding) {
        return reduces;
      }

      @Override
      public boolean runsReplay(MissingReplay replay) {
        return streamSelectors(replay).noneMatch(skipped::contains);
      }

      @Override
      public ReplayOutcome overrideOutcome(MissingReplay replay, Finding finding) {
        return streamSelectors(replay)
            .filter(outcomes::containsKey)
            .map(outcomes::get)
            .findFirst()
            .orElse(null);
      }

      @Override
      public MatchOutcome changeMatch(MatchOutcome outcome) {
        return switch (match) {
          case "decided" -> outcome;
          case "undecided" -> MatchOutcome.UNDECIDED;
          case "no" -> null;
          default -> throw new IllegalArgumentException("unknown value of match: " + match);
        };
      }

      @Override
      public boolean startsControl() {
        return startsControl;
      }
    };
  }

  private static Stream<String> streamSelectors(MissingReplay replay) {
    String build = replay.build().digest();
    return Stream.of(replay.findingId() + "@" + build, replay.findingId(), build);
  }

  private Gate evaluateCampaign() {
    return farm.evaluateCampaign(takeCampaign());
  }

  private Campaign takeCampaign() {
    String id = takeOption("campaign", "c" + farm.campaigns.size());
    return farm.campaigns.get(Integer.parseInt(id.substring(1)) - 1);
  }

  private List<Defect> parseDefects(String text) {
    return Stream.of(text.split("\\+")).map(this::parseDefect).toList();
  }

  private Defect parseDefect(String text) {
    String[] parts = text.split("\\.", 2);
    Bug bug = bugs.computeIfAbsent(parts[0], name -> new Bug(name, name, name, false, true));
    return new Defect(bug, parts.length == 1 ? 1 : Integer.parseInt(parts[1]));
  }

  private String takeOption(String name, String defaultValue) {
    return Objects.requireNonNullElse(options.remove(name), defaultValue);
  }

  private boolean takeFlag(String name, boolean defaultValue) {
    return takeOption(name, defaultValue ? "yes" : "no").equals("yes");
  }

  private List<String> takeList(String name) {
    return options.containsKey(name) ? List.of(options.remove(name).split(",")) : List.of();
  }

  static String formatVerdict(SimulatedFarm farm, Gate gate) {
    StringBuilder text = new StringBuilder("exit");
    for (FailOn failOn : List.of(FailOn.ANY, FailOn.INTRODUCED, FailOn.NEW, FailOn.REGRESSED)) {
      text.append(
          " %s=%d".formatted(formatName(failOn), gate.decideExit(List.of(failOn)).getExitCode()));
    }
    text.append('\n');
    for (FindingVerdict verdict : gate.listVerdicts()) {
      Finding finding = farm.findings.get(verdict.finding().id());
      text.append(finding.id + " ")
          .append(finding.reachedDefects.stream().map(Defect::toString).collect(joining("+")))
          .append(finding.isReduced ? ": " : " unreduced: ")
          .append(formatName(verdict.status()));
      if (verdict.status().isFailing() || verdict.status() == FindingStatus.AWAITING_LAPSE) {
        Stream.of(verdict.muted(), verdict.accepted(), verdict.reported())
            .filter(coverage -> coverage.waiver() != null)
            .forEach(
                coverage ->
                    text.append(
                        "; %s %s"
                            .formatted(
                                formatWaiver(coverage.waiver()), formatName(coverage.reason()))));
      }
      text.append('\n');
    }
    gate.listMissingReplays()
        .forEach(
            each ->
                text.append("missing " + each.findingId() + "@" + each.build().digest() + "\n"));
    return text.toString();
  }

  private String formatRange(RegressionRange range) {
    Function<Integer, String> getName =
        index -> index == null ? "none" : farm.campaigns.get(index).build.name();
    return "last-good=%s first-bad=%s fixed=%s\n"
        .formatted(
            getName.apply(range.lastGoodIndex()),
            getName.apply(range.firstBadIndex()),
            getName.apply(range.fixedIndex()));
  }

  private static String formatWaivers(List<Waiver> waivers) {
    return waivers.stream().map(ScenarioScript::formatWaiver).collect(joining(", ", "", "\n"));
  }

  private static String formatWaiver(Waiver waiver) {
    return formatName(waiver.kind()) + "(" + waiver.build().digest() + ")";
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
