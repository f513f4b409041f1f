package isofarm.yardstick.evaluation;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.config.CampaignFile;
import isofarm.config.ConsistencyModel;
import isofarm.history.format.CaseFormat;
import isofarm.yardstick.catalog.Build;
import isofarm.yardstick.catalog.BuildReplayer;
import isofarm.yardstick.catalog.CampaignOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs and scores campaigns that share one report directory, as a user's nights do.
 *
 * @param diagnosisTimeout see {@link LossDiagnosis}; zero turns diagnosis and the triage log off
 */
record Job(Isofarm isofarm, CampaignOptions options, Path directory, Duration diagnosisTimeout) {
  Score runNight(int night, Build build, List<String> previousBugNames)
      throws IOException, InterruptedException {
    Path nightDirectory = Files.createDirectories(directory.resolve("night-" + night));
    Path triageDirectory = Files.createDirectory(nightDirectory.resolve("triage"));
    Path campaignFile = options.writeCampaign(build, directory);
    Report report =
        isofarm.runCampaign(
            campaignFile,
            directory.resolve("report"),
            nightDirectory.resolve("run.log"),
            diagnosisTimeout.isZero() ? null : triageDirectory);
    JsonNode root = report.root();
    Files.copy(report.directory().resolve("report.json"), nightDirectory.resolve("report.json"));
    TriageLog log = TriageLog.readLog(triageDirectory);
    List<String> addedBugNames =
        build.bugNames().stream().filter(name -> !previousBugNames.contains(name)).toList();
    try (var replayer = new BuildReplayer(options)) {
      List<Score.Group> groups =
          root.required("groups")
              .valueStream()
              .filter(group -> !group.path("provisional").asBoolean())
              .map(group -> scoreGroup(report, group, build, replayer))
              .toList();
      List<String> missedBugNames =
          addedBugNames.stream()
              .filter(name -> groups.stream().noneMatch(group -> group.hasCaseOf(name)))
              .toList();
      var diagnosis = new LossDiagnosis(build, replayer, diagnosisTimeout);
      double fuzzSeconds = root.requiredAt("/totals/fuzz_seconds").asDouble();
      return new Score(
          directory.getFileName().toString(),
          night,
          build,
          addedBugNames,
          root.requiredAt("/totals/statement_count").asLong(),
          root.requiredAt("/totals/sighting_count").asLong(),
          log.sightings().isEmpty() ? root.path("finding_count").asLong() : log.sightings().size(),
          fuzzSeconds,
          root.required("elapsed_seconds").asDouble() - fuzzSeconds,
          report.findFirstFindingSeconds(),
          root.required("unfinished_task_count").asInt(),
          groups,
          missedBugNames.isEmpty() || diagnosisTimeout.isZero()
              ? List.of()
              : diagnoseLosses(
                  missedBugNames,
                  diagnosis,
                  log.sightings().isEmpty()
                      ? Evidence.readStoredFindings(report)
                      : log.listEvidence(),
                  campaignFile,
                  nightDirectory));
    }
  }

  private static Score.Group scoreGroup(
      Report report, JsonNode group, Build build, BuildReplayer replayer) {
    var cases = new ArrayList<Score.Case>();
    for (JsonNode entry : report.listCases(group)) {
      Probe probe =
          Probe.forSchedule(
              CaseFormat.readCase(report.resolveFile(entry, "file")).counterexample());
      cases.add(
          new Score.Case(
              entry.required("id").asText(),
              Attribution.forProbe(probe, build, replayer).findExplanation(build.bugNames()),
              entry.required("label").asText(),
              entry.required("operation_count").asInt(),
              entry.required("published_after_seconds").asDouble()));
    }
    return new Score.Group(
        group.required("id").asText(),
        group.required("title").asText(),
        group.required("status").asText().equals("new"),
        group.path("introduced").asBoolean(),
        cases);
  }

  /** Samples new runs only for a bug that none of the campaign's own schedules shows. */
  private List<Loss> diagnoseLosses(
      List<String> bugNames,
      LossDiagnosis diagnosis,
      List<Evidence> evidence,
      Path campaignFile,
      Path nightDirectory)
      throws IOException, InterruptedException {
    List<Evidence> sample = null;
    var losses = new ArrayList<Loss>();
    for (String bugName : bugNames) {
      Optional<Loss> loss = diagnosis.findLoss(bugName, evidence);
      if (loss.isPresent()) {
        losses.add(loss.get());
        continue;
      }
      if (sample == null) {
        sample = sampleSightings(campaignFile, nightDirectory.resolve("sample"));
      }
      String detail = "the sample has " + sample.size() + " sightings";
      losses.add(
          diagnosis
              .findLoss(bugName, sample)
              .orElse(new Loss(bugName, Loss.Stage.NEVER_SIGHTED, detail)));
    }
    return losses;
  }

  private List<Evidence> sampleSightings(Path campaignFile, Path sampleDirectory)
      throws IOException, InterruptedException {
    ConsistencyModel model = CampaignFile.readCampaign(campaignFile).model();
    var sample = new ArrayList<Evidence>();
    for (Path historyFile :
        isofarm.sampleHistories(campaignFile, sampleDirectory, diagnosisTimeout.multipliedBy(2))) {
      sample.addAll(Evidence.readSample(historyFile, model));
    }
    return sample;
  }
}
