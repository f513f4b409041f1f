package isofarm.execution.doctor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InvalidInputException;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.ConsistencyModel;
import isofarm.config.ExtraSessions;
import isofarm.config.FaultType;
import isofarm.config.IsolationLevel;
import isofarm.config.SessionRange;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.Driver;
import isofarm.target.Instance;
import isofarm.target.ReplyConsumer;
import isofarm.target.Target;
import isofarm.target.TargetFailureException;
import isofarm.target.TargetInfo;
import isofarm.target.Targets;
import isofarm.target.WaitGraph;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PreflightTest {
  private static final Campaign CAMPAIGN =
      Campaign.forTarget(
          "test",
          TargetSpec.forCommand(List.of()),
          IsolationLevel.SERIALIZABLE,
          ConsistencyModel.SERIALIZABLE);

  /** Applies each write at once, and passes each reply through {@code fault}. */
  private static class MapDriver implements Driver {
    private final NavigableMap<String, String> rows;
    private final BiFunction<Request, Reply, Reply> fault;
    final Map<Integer, Reply> replies = new HashMap<>();

    MapDriver(Comparator<String> order, BiFunction<Request, Reply, Reply> fault) {
      rows = new TreeMap<>(order);
      this.fault = fault;
    }

    @Override
    public void sendRequest(int session, Request request) {
      String key = request.first();
      if (request.verb() == Verb.PUT) {
        rows.put(key, request.second());
      }
      Reply reply =
          switch (request.verb()) {
            case GET -> rows.containsKey(key) ? new Reply.Value(rows.get(key)) : Reply.NIL;
            case SCAN ->
                new Reply.Rows(
                    rows.subMap(key, request.second()).entrySet().stream()
                        .flatMap(row -> Stream.of(row.getKey(), row.getValue()))
                        .toList());
            default -> Reply.OK;
          };
      replies.put(session, fault.apply(request, reply));
    }

    @Override
    public boolean pollReplies(long timeoutNanos, ReplyConsumer consumer) {
      boolean hasReply = !replies.isEmpty();
      replies.forEach(consumer::acceptReply);
      replies.clear();
      return hasReply;
    }

    @Override
    public TargetInfo getInfo() {
      return new TargetInfo("map", Set.of(Feature.SCAN), List.of());
    }

    @Override
    public Duration getStatementTimeout() {
      return Duration.ofMinutes(1);
    }

    @Override
    public WaitGraph probeWaits() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void closeSession(int session) {}

    @Override
    public void checkHealth() {}

    @Override
    public boolean resetData() {
      return false;
    }

    @Override
    public void close() {}
  }

  private static Instance createCollatedInstance(UnaryOperator<String> sortKey) {
    return new Instance(new MapDriver(Comparator.comparing(sortKey), (request, reply) -> reply));
  }

  @Test
  void eachCollationIsRefusedWithItsCause() {
    Map<String, UnaryOperator<String>> sortKeys =
        Map.of(
            "does not distinguish keys that differ in letter case",
                key -> key.toLowerCase(Locale.ROOT),
            "does not distinguish keys that differ in trailing spaces", String::stripTrailing,
            "does not distinguish keys that differ in trailing NUL", key -> key.replace("\0", ""),
            "does not distinguish long keys", key -> key.substring(0, Math.min(key.length(), 191)),
            "misorders keys that differ in bytes above 0x7f", key -> key.replace('\u00c3', '\1'),
            "misorders keys that contain punctuation", key -> key.replace(';', '!'));

    sortKeys.forEach(
        (message, sortKey) ->
            assertThatThrownBy(
                    () -> Preflight.checkInstance(createCollatedInstance(sortKey), CAMPAIGN))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(message));
  }

  @Test
  void campaignWithoutScansNeedsDistinctKeysInAnyOrder() throws InterruptedException {
    Campaign campaign =
        CAMPAIGN.withSearch(CAMPAIGN.search().withDisabledFeatures(List.of("scan")));

    Preflight.checkInstance(createCollatedInstance(key -> key.replace(';', '!')), campaign);
    assertThatThrownBy(
            () -> Preflight.checkInstance(createCollatedInstance(String::stripTrailing), campaign))
        .hasMessageContaining("trailing spaces");
  }

  @Test
  void levelThatIsAlwaysRefusedIsInvalidInput() {
    Instance instance =
        new Instance(
            new MapDriver(
                Comparator.naturalOrder(), (request, reply) -> new Reply.Failure("ERR no")));

    assertThatThrownBy(() -> Preflight.checkInstance(instance, CAMPAIGN))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("does not support isolation level serializable");
  }

  /** Sessions beyond {@code sessionLimit} get {@code refusal}, or no reply if it is empty. */
  private static Instance createLimitedInstance(
      int sessionLimit, Supplier<Optional<Reply>> refusal) {
    Set<Integer> sessions = new HashSet<>();
    return new Instance(
        new MapDriver(Comparator.naturalOrder(), (request, reply) -> reply) {
          @Override
          public void sendRequest(int session, Request request) {
            sessions.add(session);
            if (sessions.size() > sessionLimit) {
              refusal.get().ifPresent(reply -> replies.put(session, reply));
            } else {
              super.sendRequest(session, request);
            }
          }

          @Override
          public void closeSession(int session) {
            sessions.remove(session);
          }
        });
  }

  /** A pooler assigns a connection of its backend at the first statement. */
  @Test
  void connectionLimitAtTheFirstStatementIsDetectedBesideADeclaredLimit(@TempDir Path directory)
      throws Exception {
    Driver driver =
        new MapDriver(Comparator.naturalOrder(), (request, reply) -> reply) {
          private final Set<Integer> sessions = new HashSet<>();

          @Override
          public void sendRequest(int session, Request request) {
            if (request.verb().isOperation() && sessions.add(session) && sessions.size() > 12) {
              replies.put(session, new Reply.Failure("ERR too many connections"));
            } else {
              super.sendRequest(session, request);
            }
          }

          @Override
          public void closeSession(int session) {
            sessions.remove(session);
          }
        };
    String text =
        "{isolation: serializable, target: {command: [server, '{port}'], limits: {open_transactions: 1000}}}";
    Campaign campaign =
        CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text));

    assertThat(Preflight.checkInstance(new Instance(driver), campaign).search().sessions())
        .isEqualTo(new SessionRange(8, 9));
  }

  static Stream<Supplier<Optional<Reply>>> listRefusals() {
    return Stream.of(
        Optional::empty,
        () -> Optional.of(Reply.CLOSED),
        () -> Optional.of(new Reply.Failure("ERR too many connections")),
        () -> {
          throw TargetFailureException.forRefusedConnection();
        });
  }

  @ParameterizedTest
  @MethodSource("listRefusals")
  void sessionLimitRestrictsSessions(Supplier<Optional<Reply>> refusal)
      throws InterruptedException {
    Campaign restricted = Preflight.checkInstance(createLimitedInstance(64, refusal), CAMPAIGN);

    assertThat(ExtraSessions.countSessions(restricted)).isZero();
    assertThat(restricted.search().sessions()).isEqualTo(SessionRange.DEFAULT);
    assertThat(
            Preflight.checkInstance(createLimitedInstance(20, refusal), CAMPAIGN)
                .search()
                .sessions())
        .isEqualTo(new SessionRange(8, 15));
    assertThat(Preflight.checkInstance(createLimitedInstance(512, refusal), CAMPAIGN))
        .isEqualTo(CAMPAIGN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void stallIsNoSessionLimit(int unansweredCount) throws InterruptedException {
    Driver driver =
        new MapDriver(Comparator.naturalOrder(), (request, reply) -> reply) {
          private final Set<Integer> sessions = new HashSet<>();
          private int remainingCount = unansweredCount;

          @Override
          public void sendRequest(int session, Request request) {
            sessions.add(session);
            if (sessions.size() < 4 || remainingCount-- <= 0) {
              super.sendRequest(session, request);
            }
          }

          @Override
          public void closeSession(int session) {
            sessions.remove(session);
          }
        };

    assertThat(Preflight.checkInstance(new Instance(driver), CAMPAIGN)).isEqualTo(CAMPAIGN);
  }

  @Test
  void randomDisconnectsKeepExtraSessions() throws InterruptedException {
    SplittableRandom random = new SplittableRandom(1);
    Driver driver =
        new MapDriver(
            Comparator.naturalOrder(),
            (request, reply) -> random.nextInt(10) == 0 ? Reply.CLOSED : reply);

    assertThat(Preflight.checkInstance(new Instance(driver), CAMPAIGN)).isEqualTo(CAMPAIGN);
  }

  static Stream<BiFunction<Request, Reply, Reply>> listBugs() {
    SplittableRandom random = new SplittableRandom(1);
    return Stream.of(
        (request, reply) -> request.verb().isRead() ? new Reply.Value("garbage") : reply,
        (request, reply) -> reply instanceof Reply.Rows rows ? reverseRows(rows) : reply,
        (request, reply) -> reply instanceof Reply.Rows ? new Reply.Rows(List.of()) : reply,
        (request, reply) -> request.verb() == Verb.COMMIT ? new Reply.Failure("ABORTED") : reply,
        (request, reply) -> random.nextBoolean() ? new Reply.Failure("ERR corrupt") : reply,
        (request, reply) -> {
          throw TargetFailureException.forRefusedConnection();
        });
  }

  private static Reply reverseRows(Reply.Rows rows) {
    List<String> reversed = new ArrayList<>();
    for (int index = 0; index < rows.keysAndValues().size(); index += 2) {
      reversed.addAll(0, rows.keysAndValues().subList(index, index + 2));
    }
    return new Reply.Rows(reversed);
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void bugIsLeftToTheCampaign(BiFunction<Request, Reply, Reply> bug) {
    assertThatCode(
            () ->
                Preflight.checkInstance(
                    new Instance(new MapDriver(Comparator.naturalOrder(), bug)), CAMPAIGN))
        .doesNotThrowAnyException();
  }

  /** The server's log is outside the data directory, in which it maps a file read-only. */
  @Test
  void readOnlyMappingPermitsDiskFaultsOnlyIfACommitChangesIt(@TempDir Path directory)
      throws Exception {
    checkPowerLossSetup("read-only-mapping mprotect", TestTargets.LONG_TIMEOUT, directory);
    assertThatThrownBy(
            () -> checkPowerLossSetup("read-only-mapping", Duration.ofSeconds(5), directory))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("a commit caused no such call");
  }

  @Test
  void storeThatOnlyRenamesFilesIntoItsDirectorySuitsPowerLoss(@TempDir Path directory) {
    assertThatNoException()
        .isThrownBy(() -> checkPowerLossSetup("rename", TestTargets.LONG_TIMEOUT, directory));
  }

  private static void checkPowerLossSetup(String options, Duration timeout, Path directory)
      throws Exception {
    TargetSpec spec =
        TestTargets.createMirrorSpec(1, timeout, options)
            .withNodesAndFaults(1, List.of(FaultType.POWER_LOSS));
    try (Target target = Targets.openTarget(spec, directory);
        Instance instance = target.startInstance()) {
      var unused = Preflight.checkInstance(instance, CAMPAIGN.withTarget(spec));
    }
  }
}
