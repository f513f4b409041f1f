package isofarm.cli.command;

import isofarm.api.status.Member;
import isofarm.base.InvalidInputException;
import isofarm.cli.ExitCodes;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.ClusterInitializer;
import isofarm.coordinator.setup.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code isofarm init}. */
@Command(
    description = {
      "Generate a cluster's configuration, certificates and tokens.",
      "Run it again with other hosts to prepare a membership change; secrets are kept."
    })
public final class InitCommand implements Callable<Integer> {
  private static final Pattern HOST_SYNTAX =
      Pattern.compile(
          "(?:(?<id>[\\w.-]+)=)?(?:\\[(?<ipv6>[^]]+)]|(?<name>[^:=\\s]+))(?::(?<api>\\d{1,5})(?::(?<peer>\\d{1,5}))?)?");

  @Option(
      names = {"--out", "--config"},
      paramLabel = "DIR",
      defaultValue = ClusterOptions.DEFAULT_DIRECTORY,
      converter = OutputDirectory.class,
      description = "The directory to write (default: ISOFARM_CONFIG, or ./isofarm-cluster).")
  private Path output = Path.of("");

  @Option(
      names = "--hosts",
      paramLabel = "HOST",
      split = ",",
      description =
          "The replicas, each as [ID=]HOST[:API_PORT[:PEER_PORT]]. The API port defaults to 7400, and the peer port to the next one.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Without --hosts: the number of replicas on free loopback ports (default: 3).")
  private int replicaCount = 3;

  @Option(names = "--tls", description = "Use HTTPS on loopback too.")
  private boolean forceTls;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(output);
    List<Member> previous =
        directory.isInitialized() ? directory.readConfig().members() : List.of();
    if (hosts.isEmpty() && !previous.isEmpty()) {
      throw new InvalidInputException(
          output + " is initialized; pass --hosts to change its members");
    }
    if (replicaCount < 1 || replicaCount > 9) {
      throw new InvalidInputException("--replicas must be 1 to 9, got " + replicaCount);
    }
    List<Member> members =
        hosts.isEmpty()
            ? ClusterInitializer.allocateLoopbackMembers(replicaCount)
            : parseHosts(directory, directory.readIssuedMembers());
    boolean usesTls = forceTls || (directory.isInitialized() && directory.readConfig().tls());
    ClusterConfig config = ClusterConfig.forMembers(members, usesTls);
    ClusterInitializer.initializeDirectory(output, config);
    ClusterInitializer.writeHostDirectories(directory);
    printInstructions(config);
    return ExitCodes.NO_ANOMALY;
  }

  /** A known address keeps its id, and a new address gets an id that was never used. */
  private List<Member> parseHosts(ClusterDirectory directory, List<Member> previous) {
    Iterator<String> freshIds =
        IntStream.iterate(1, number -> number + 1)
            .mapToObj(number -> "r" + number)
            .filter(id -> !Files.exists(directory.getTlsFiles(id).certificate()))
            .filter(id -> hosts.stream().noneMatch(host -> host.strip().startsWith(id + "=")))
            .iterator();
    List<Member> members = new ArrayList<>();
    for (String text : hosts) {
      Member parsed = parseHost(text);
      Optional<Member> known =
          previous.stream()
              .filter(member -> member.equals(renameMember(parsed, member.id())))
              .findFirst();
      if (parsed.id().isEmpty()) {
        members.add(known.orElseGet(() -> renameMember(parsed, freshIds.next())));
      } else if (Files.exists(directory.getTlsFiles(parsed.id()).certificate())
          && !previous.contains(parsed)) {
        throw new InvalidInputException(
            "id " + parsed.id() + " was used for another address; choose a new id");
      } else {
        members.add(parsed);
      }
    }
    return members;
  }

  private static Member renameMember(Member member, String id) {
    return new Member(id, member.host(), member.apiPort(), member.peerPort());
  }

  private static Member parseHost(String text) {
    Matcher matcher = HOST_SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw new InvalidInputException(
          "expected [ID=]HOST[:API_PORT[:PEER_PORT]], got '" + text + "'");
    }
    int apiPort =
        matcher.group("api") == null
            ? ClusterInitializer.DEFAULT_API_PORT
            : Integer.parseInt(matcher.group("api"));
    return new Member(
        Objects.requireNonNullElse(matcher.group("id"), ""),
        Objects.requireNonNullElse(matcher.group("ipv6"), matcher.group("name")),
        apiPort,
        matcher.group("peer") == null ? apiPort + 1 : Integer.parseInt(matcher.group("peer")));
  }

  private void printInstructions(ClusterConfig config) {
    System.out.println(
        "Wrote " + output + ". Keep it private, and copy each subdirectory to where it is used:");
    for (Member member : config.members()) {
      System.out.printf(
          "  isofarm coordinator --config %s    (%s)%n",
          output.resolve(member.id()), config.formatEndpoint(member));
    }
    System.out.printf("  isofarm worker --config %s%n", output.resolve(Role.WORKER.toString()));
    System.out.printf(
        "  isofarm submit CAMPAIGN --config %s%n", output.resolve(Role.ADMIN.toString()));
    System.out.printf(
        "  isofarm submit CAMPAIGN --config %s    (cannot administer)%n",
        output.resolve(Role.SUBMIT.toString()));
    System.out.printf(
        "  isofarm group mute GROUP --config %s%n", output.resolve(Role.TRIAGE.toString()));
    System.out.printf("  isofarm status --config %s%n", output.resolve(Role.READ.toString()));
  }
}
