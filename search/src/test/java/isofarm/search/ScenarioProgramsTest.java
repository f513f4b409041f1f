package isofarm.search;

import static isofarm.search.SearchFixtures.createCampaign;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.history.table.StepTabulator;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.SettingsSampler;
import isofarm.search.workload.Program;
import isofarm.search.workload.ScenarioPrograms;
import isofarm.search.workload.Statement;
import isofarm.search.workload.TransactionModes;
import isofarm.search.workload.Workload;
import isofarm.target.TargetInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The losses that a scenario proves under a model that permits stale reads. */
class ScenarioProgramsTest {
  private static final ConsistencyModel MODEL = ConsistencyModel.SERIALIZABLE;
  private static final int SEED_COUNT = 100;

  /** Runs programs one after another, and records their steps. */
  private static final class Store {
    final Map<String, String> values = new HashMap<>();
    final List<Step> steps = new ArrayList<>();

    void runProgram(Program program) {
      int session = steps.size() + 1;
      for (Statement statement : program.statements()) {
        Request request = statement.request();
        Reply reply = Reply.OK;
        if (request.verb() == Verb.GET) {
          String value = values.get(request.first());
          reply = value == null ? Reply.NIL : new Reply.Value(value);
        } else if (request.verb() == Verb.PUT) {
          values.put(request.first(), request.second());
        }
        steps.add(new Step(session, request, reply, 0));
      }
    }

    List<Anomaly> listAnomalies() {
      return Checker.checkRun(StepTabulator.tabulateSteps(steps), MODEL).anomalies();
    }
  }

  @Test
  void finalTransactionProvesTheLossOfAllCommits() {
    assertThat(LongStream.range(0, SEED_COUNT).filter(ScenarioProgramsTest::provesTotalLoss))
        .hasSizeGreaterThan(90);
  }

  @Test
  void readerProvesTheLossOfOverwrittenVersions() {
    assertThat(LongStream.range(0, SEED_COUNT).filter(ScenarioProgramsTest::provesPruning))
        .hasSizeGreaterThan(90);
  }

  private static boolean provesTotalLoss(long seed) {
    ScenarioPrograms programs = createPrograms(seed);
    Store store = new Store();
    store.runProgram(programs.createPreload());
    store.values.clear();
    store.runProgram(programs.createFinalRead(true));
    return !store.listAnomalies().isEmpty();
  }

  /** The reader's snapshot precedes the writer, whose commit has let the old versions be pruned. */
  private static boolean provesPruning(long seed) {
    ScenarioPrograms programs = createPrograms(seed);
    Store store = new Store();
    store.runProgram(programs.createPreload());
    Map<String, String> preloaded = Map.copyOf(store.values);
    List<Program> readerAndWriter = programs.createReaderAndWriter();
    store.runProgram(readerAndWriter.get(1));
    store.values.entrySet().retainAll(preloaded.entrySet());
    store.runProgram(readerAndWriter.get(0));
    return !store.listAnomalies().isEmpty();
  }

  private static ScenarioPrograms createPrograms(long seed) {
    Campaign campaign = createCampaign("portfolio", 0, null);
    TargetInfo target = new TargetInfo("build", Set.of(), List.of());
    SeededRandom random = new SeededRandom(seed);
    return new ScenarioPrograms(
        new Workload(target, new TransactionModes(campaign), MODEL, random),
        new SettingsSampler(Map.of(), target.features(), random).drawSettings());
  }
}
