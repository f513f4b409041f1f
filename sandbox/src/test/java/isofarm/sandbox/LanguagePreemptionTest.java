package isofarm.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.sandbox.RaceProgram.Run;
import isofarm.sandbox.binary.Frame;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.sandbox.time.Nanos;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Preemptions in C++, Go, Rust and Java. {@link PreemptionTest} has the behavior that they share.
 */
@Timeout(300)
class LanguagePreemptionTest {
  private static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");

  @TempDir static Path directory;
  private static SandboxOptions options;

  @BeforeAll
  static void compilePrograms() throws Exception {
    for (String name :
        List.of("races.cc", "races.go", "races.rs", "Races.java", "IsolatedRaces.java")) {
      try (InputStream input = Programs.class.getResourceAsStream("/programs/" + name)) {
        Files.copy(input, directory.resolve(name));
      }
    }
    String go = "GOCACHE=$PWD/cache CGO_ENABLED=0 GOFLAGS= go build ";
    runShell("g++ -O2 -g -pthread -o cc races.cc");
    runShell(go + "-o go races.go && " + go + "-ldflags '-s -w' -o stripped-go races.go");
    runShell(
        go.replace("CGO_ENABLED=0", "CGO_ENABLED=1")
            + "-buildmode=pie -ldflags=-linkmode=external -o external-pie races.go");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null, null, null, directory + "/Races.java", directory + "/IsolatedRaces.java"))
        .isZero();
    options = SandboxOptions.ofSeed(1).withSharedPaths(List.of(directory));
  }

  private static void runShell(String command) throws Exception {
    assertThat(Programs.runNatively(directory, List.of("sh", "-c", command)))
        .isEqualTo(new Programs.Result(0, ""));
  }

  private static RaceProgram createGoProgram(String file, String caseName) {
    return new RaceProgram(
        options, List.of("/usr/bin/env", "GOMAXPROCS=4", directory + "/" + file, caseName));
  }

  private static RaceProgram createJavaProgram(String caseName) {
    return createJavaProgram("Races", caseName);
  }

  private static RaceProgram createJavaProgram(String mainClass, String caseName) {
    return new RaceProgram(
        options,
        List.of(
            JAVA.toString(),
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            directory.toString(),
            mainClass,
            caseName));
  }

  private static Stream<Frame> findRaces(RaceProgram program, SiteKind kind) throws Exception {
    return program.tryAllHits(kind).stream()
        .filter(Run::hasLostUpdate)
        .map(Run::getApplicationFrame);
  }

  @Test
  void cppRaceHasADemangledFunctionOutsideTheStandardLibrary() throws Exception {
    RaceProgram program = new RaceProgram(options, List.of(directory + "/cc"));

    for (long seed : RaceProgram.SEEDS) {
      assertThat(findRaces(program.withSeed(seed), SiteKind.ATOMIC))
          .containsExactly(
              new Frame("storage::Counter::store", directory + "/races.cc", 16, false));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "go, mutex, main.storeCounter, 20",
    "go, channel, main.incrementWithChannel, 34",
    "go, atomic, main.incrementWithAtomic, 39",
    "external-pie, mutex, main.storeCounter, 20",
    "stripped-go, channel, main.incrementWithChannel, 34"
  })
  void otherGoroutineRunsDuringASuspension(String file, String caseName, String function, int line)
      throws Exception {
    for (long seed : RaceProgram.SEEDS) {
      assertThat(findRaces(createGoProgram(file, caseName).withSeed(seed), SiteKind.ATOMIC))
          .singleElement()
          .satisfies(frame -> assertThat(frame.function()).isEqualTo(function))
          .satisfies(
              frame -> assertThat(frame.file() + ":" + frame.line()).endsWith("races.go:" + line));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "method, ATOMIC, 36",
    "atomic, ATOMIC, 37",
    "volatile, ATOMIC, 38",
    "plain, SHARED_ACCESS, 39",
    "monitor, ATOMIC, 42",
    "lock, ATOMIC, 48"
  })
  void javaRaceIsFoundAtItsLine(String caseName, SiteKind kind, int line) throws Exception {
    assertThat(findRaces(createJavaProgram(caseName), kind))
        .contains(new Frame("Races.increment", "Races.java", line, false));
  }

  @ParameterizedTest
  @CsvSource({"mutex, main.storeCounter", "atomic, main.incrementWithAtomic"})
  void goRaceDetectorHidesNoSynchronization(String caseName, String function) throws Exception {
    runShell(
        "test -e race-go || GOCACHE=$PWD/cache CGO_ENABLED=1 GOFLAGS= go build -race -o race-go races.go");
    // The main goroutine reads the counter without synchronization.
    RaceProgram program =
        new RaceProgram(
            options,
            List.of(
                "/usr/bin/env",
                "GOMAXPROCS=4",
                "GORACE=report_bugs=0",
                directory + "/race-go",
                caseName));

    assertThat(findRaces(program, SiteKind.ATOMIC)).extracting(Frame::function).contains(function);
  }

  @Test
  void threadSanitizerHidesNoMutex() throws Exception {
    runShell("g++ -O2 -g -pthread -fsanitize=thread -o tsan-cc races.cc");

    assertThat(
            findRaces(new RaceProgram(options, List.of(directory + "/tsan-cc")), SiteKind.ATOMIC))
        .contains(new Frame("storage::Counter::store", directory + "/races.cc", 16, false));
  }

  @Test
  void threadSanitizerHidesNoAtomicOperation() throws Exception {
    Files.writeString(
        directory.resolve("atomic.cc"),
        Files.readString(directory.resolve("races.cc"))
            .replace("storage::Counter<long> counter", "std::atomic<long> counter{0}")
            .replace("<chrono>", "<atomic>"));
    runShell("g++ -O2 -g -pthread -fsanitize=thread -o tsan-atomic atomic.cc");

    assertThat(
            findRaces(
                new RaceProgram(options, List.of(directory + "/tsan-atomic")), SiteKind.ATOMIC))
        .extracting(Frame::line)
        .contains(30);
  }

  @Test
  void mainModuleThatRequiresOnlyTheBaseModuleHasSites() throws Exception {
    Path source = Files.createDirectories(directory.resolve("module"));
    Files.writeString(source.resolve("module-info.java"), "module races {}");
    Files.writeString(
        source.resolve("Races.java"),
        "package races; " + Files.readString(directory.resolve("Races.java")));
    runShell(JAVA.resolveSibling("javac") + " -d module/classes module/*.java");
    RaceProgram program =
        new RaceProgram(
            options,
            List.of(
                JAVA.toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-p",
                source + "/classes",
                "-m",
                "races/races.Races",
                "lock"));

    assertThat(findRaces(program, SiteKind.ATOMIC)).extracting(Frame::line).contains(48);
  }

  @Test
  void jvmWithASecurityManagerStarts() throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      Programs.Result result =
          Programs.runCommand(
              sandbox,
              JAVA.toString(),
              "-Djava.security.manager",
              "-cp",
              directory.toString(),
              "Races",
              "plain");

      assertThat(result.exitCode()).as(result.output()).isZero();
    }
  }

  @Test
  void jvmRecordsTheCallersOfAHit() throws Exception {
    List<Frame> callers = new ArrayList<>();
    try (Sandbox sandbox = Sandbox.create(options)) {
      sandbox.getLocations().recordCallers();
      sandbox
          .getPreemptions()
          .armSelector(
              0,
              Set.of(SiteKind.ATOMIC),
              hit -> callers.addAll(sandbox.getLocations().getCurrentCallers()),
              0);

      Programs.runCommand(sandbox, createJavaProgram("lock").command().toArray(String[]::new));
    }

    assertThat(callers).containsExactly(new Frame("Races.run", "Races.java", 62, false));
  }

  @Test
  void classOfALoaderThatDelegatesOnlyTheJdkHasSites() throws Exception {
    assertThat(findRaces(createJavaProgram("IsolatedRaces", "lock"), SiteKind.ATOMIC))
        .contains(new Frame("Races.increment", "Races.java", 48, false));
  }

  @ParameterizedTest
  @CsvSource({"mutex, races::store_counter, 12", "atomic, races::increment_with_atomic, 24"})
  void rustRaceHasADemangledFunctionAndItsLine(String caseName, String function, int line)
      throws Exception {
    assumeThat(Programs.runNatively(directory, List.of("sh", "-c", "command -v rustc")).exitCode())
        .isZero();
    runShell("test -e rust || rustc -O -g -o rust races.rs");

    assertThat(
            findRaces(
                new RaceProgram(options, List.of(directory + "/rust", caseName)), SiteKind.ATOMIC))
        .containsExactly(new Frame(function, directory + "/races.rs", line, false));
  }

  @Test
  void observationChangesNeitherGoNorJava() throws Exception {
    for (RaceProgram program : List.of(createGoProgram("go", "mutex"), createJavaProgram("lock"))) {
      List<Hit> hits = new ArrayList<>();

      Run observed = program.observeHits(EnumSet.allOf(SiteKind.class), hits);

      assertThat(hits.stream().map(Hit::threadId).distinct()).hasSizeGreaterThan(1);
      assertThat(hits).anyMatch(hit -> hit.lockCount() == 1);
      assertThat(observed.result()).isEqualTo(new Programs.Result(0, "2\n"));
      assertThat(observed).isEqualTo(program.runProgram(preemptions -> null));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"java.base", "java.instrument"})
  void runtimeWithoutTheAgentsModulesStartsWithoutIt(String module) throws Exception {
    runShell(JAVA.resolveSibling("jlink") + " --add-modules " + module + " --output " + module);
    try (Sandbox sandbox = Sandbox.create(options)) {
      Programs.Result result =
          Programs.runCommand(
              sandbox,
              directory + "/" + module + "/bin/java",
              "-cp",
              directory.toString(),
              "Races",
              "plain");

      assertThat(result.exitCode()).isZero();
      assertThat(result.output()).endsWith("\n2\n");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"java.base", "java.instrument"})
  void runtimeWithoutTheAgentsModulesHasSites(String module) throws Exception {
    Path image = directory.resolve("minimal-" + module);
    runShell(JAVA.resolveSibling("jlink") + " --add-modules " + module + " --output " + image);
    RaceProgram program =
        new RaceProgram(
            options, List.of(image + "/bin/java", "-cp", directory.toString(), "Races", "lock"));

    assertThat(findRaces(program, SiteKind.ATOMIC))
        .contains(new Frame("Races.increment", "Races.java", 48, false));
    assertThat(program.runProgram(preemptions -> null))
        .isEqualTo(program.runProgram(preemptions -> null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"JAVA_TOOL_OPTIONS=-Xmx256m", "-uJAVA_TOOL_OPTIONS", "-i"})
  void jvmWhoseStartScriptReplacesItsOptionsHasSites(String change) throws Exception {
    List<String> command = new ArrayList<>(List.of("/usr/bin/env", change));
    command.addAll(createJavaProgram("lock").command());

    assertThat(findRaces(new RaceProgram(options, command), SiteKind.ATOMIC))
        .contains(new Frame("Races.increment", "Races.java", 48, false));
  }

  @Test
  void renamedLauncherWhoseStartScriptRemovesItsOptionsHasSites() throws Exception {
    Path image = directory.resolve("renamed");
    runShell(JAVA.resolveSibling("jlink") + " --add-modules java.base --output " + image);
    Path launcher = Files.move(image.resolve("bin/java"), image.resolve("bin/server"));
    List<String> command =
        List.of(
            "/usr/bin/env",
            "-i",
            launcher.toString(),
            "-cp",
            directory.toString(),
            "Races",
            "lock");

    assertThat(findRaces(new RaceProgram(options, command), SiteKind.ATOMIC)).isNotEmpty();
  }

  @Test
  void toolOfAJdkGetsNoArgumentOfTheLauncher() throws Exception {
    String tool = JAVA.resolveSibling("jlink").toString();
    try (Sandbox sandbox = Sandbox.create(options)) {
      assertThat(Programs.runCommand(sandbox, "/usr/bin/env", "-i", tool, "--version").exitCode())
          .isZero();
    }
  }

  /** With an argument, the program clears its environment before it creates its JVM. */
  private static String compileEmbeddingProgram() throws Exception {
    Files.writeString(
        directory.resolve("embedded.c"),
        """
        #include <jni.h>
        #include <stdlib.h>
        int main(int argc, char **argv) {
          if (argc > 1) clearenv();
          JavaVM *vm;
          JNIEnv *env;
          JavaVMOption option = {"-Djava.class.path=%s"};
          JNI_CreateJavaVM(&vm, (void **)&env, &(JavaVMInitArgs){JNI_VERSION_1_8, 1, &option});
          jclass type = (*env)->FindClass(env, "Races");
          jobject arguments = (*env)->NewObjectArray(
              env, 1, (*env)->FindClass(env, "java/lang/String"), (*env)->NewStringUTF(env, "lock"));
          (*env)->CallStaticVoidMethod(
              env, type, (*env)->GetStaticMethodID(env, type, "main", "([Ljava/lang/String;)V"), arguments);
          return (*vm)->DestroyJavaVM(vm);
        }
        """
            .formatted(directory));
    runShell(
        "gcc -o embedded embedded.c -I%1$s/include -I%1$s/include/linux -L%1$s/lib/server -Wl,-rpath,%1$s/lib/server -ljvm"
            .formatted(System.getProperty("java.home")));
    return directory + "/embedded";
  }

  @Test
  @ExpectedToFail(value = "embedded-jvm-hides-races", withExceptions = AssertionError.class)
  void embeddedJvmWhoseProgramClearsItsEnvironmentHasSites() throws Exception {
    RaceProgram program = new RaceProgram(options, List.of(compileEmbeddingProgram(), "clear"));

    assertThat(findRaces(program, SiteKind.ATOMIC)).isNotEmpty();
  }

  @Test
  void embeddedJvmWhoseStartScriptRemovesItsOptionsHasSites() throws Exception {
    String program = compileEmbeddingProgram();
    assumeThat(findRaces(new RaceProgram(options, List.of(program)), SiteKind.ATOMIC)).isNotEmpty();

    assertThat(
            findRaces(
                new RaceProgram(options, List.of("/usr/bin/env", "-i", program)), SiteKind.ATOMIC))
        .isNotEmpty();
  }

  @Test
  void jpackageImageWithoutTheAgentModuleHasSitesWithoutTheVariable() throws Exception {
    runShell(
        "mkdir jars && %s cf jars/races.jar Races*.class && %s --type app-image --name packaged --input jars --main-jar races.jar --main-class Races --add-modules java.base"
            .formatted(JAVA.resolveSibling("jar"), JAVA.resolveSibling("jpackage")));
    RaceProgram program =
        new RaceProgram(
            options, List.of("/usr/bin/env", "-i", directory + "/packaged/bin/packaged", "lock"));
    List<Hit> hits = new ArrayList<>();
    program.observeHits(Set.of(SiteKind.ATOMIC), hits);
    hits.removeIf(hit -> !hit.location().contains("Races.java:48"));
    assertThat(hits).isNotEmpty();

    Run run = program.suspendAtHit(hits.get(0));

    // The launcher runs dpkg-query, which can print an error first.
    assertThat(run.result().output().lines()).last().isEqualTo("1");
    assertThat(program.suspendAtHit(hits.get(0))).isEqualTo(run);
  }

  @Test
  @ExpectedToFail(value = "one-go-processor-hides-races", withExceptions = AssertionError.class)
  void goProgramWithOneProcessorRunsDuringASuspension() throws Exception {
    assumeThat(endsDuringSuspension(4)).isTrue();

    assertThat(endsDuringSuspension(1)).isTrue();
  }

  private static boolean endsDuringSuspension(int processorCount) throws Exception {
    List<String> command =
        List.of("/usr/bin/env", "GOMAXPROCS=" + processorCount, directory + "/go", "atomic");
    List<Hit> hits = new ArrayList<>();
    new RaceProgram(options, command).observeHits(Set.of(SiteKind.ATOMIC), hits);
    Hit hit = hits.get(0);
    try (Sandbox sandbox = Sandbox.create(options)) {
      sandbox.getPreemptions().armLocation(1, hit.location(), hit.hitCount(), 10 * Nanos.SECOND);
      Node node = Programs.startNode(sandbox, command.toArray(String[]::new));
      return sandbox.runUntil(() -> !node.isRunning(), 5 * Nanos.SECOND);
    }
  }

  @Test
  void restoredOptionAddsNothingToTheOutputOfAJvm() throws Exception {
    String java = createJavaProgram("lock").command().get(0);
    try (Sandbox sandbox = Sandbox.create(options)) {
      String output = Programs.runCommand(sandbox, "/usr/bin/env", "-i", java, "-version").output();

      assertThat(output.lines().findFirst().orElseThrow()).contains(" version \"");
    }
  }

  @Test
  void jvmThatOnlyPrintsItsVersionGetsNoRestoredAgent() throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      assertThat(
              Programs.runCommand(
                      sandbox, "/usr/bin/env", "-i", JAVA.toString(), "-verbose:class", "-version")
                  .output())
          .contains("java.lang.Object")
          .doesNotContain("isofarm.agent");
    }
  }

  @Test
  void securedJvmWhoseStartScriptRemovesItsOptionsHasSites() throws Exception {
    List<String> command = new ArrayList<>(List.of("/usr/bin/env", "-i"));
    command.addAll(createSecuredProgram(List.of("-Djava.security.manager")).command());

    assertThat(findRaces(new RaceProgram(options, command), SiteKind.ATOMIC))
        .contains(new Frame("Races.increment", "Races.java", 48, false));
  }

  @Test
  void jvmWithASecurityManagerHasSites() throws Exception {
    assertThat(findRaces(createSecuredProgram(List.of("-Djava.security.manager")), SiteKind.ATOMIC))
        .contains(new Frame("Races.increment", "Races.java", 48, false));
  }

  @ParameterizedTest
  @CsvSource({"@, # -Xshare:on", "-XX:VMOptionsFile=, ''"})
  void jvmWithASecurityManagerInAnArgumentFileHasSites(String prefix, String comment)
      throws Exception {
    Path file =
        Files.writeString(directory.resolve("arguments"), comment + "\n-Djava.security.manager");

    assertThat(findRaces(createSecuredProgram(List.of(prefix + file)), SiteKind.ATOMIC))
        .isNotEmpty();
  }

  @Test
  @ExpectedToFail(value = "java-module-hides-races", withExceptions = AssertionError.class)
  void jvmWithASecurityManagerInAFileThatAVariableNamesHasSites() throws Exception {
    Path file = Files.writeString(directory.resolve("arguments"), "-Djava.security.manager");
    List<String> command = new ArrayList<>(List.of("/usr/bin/env", "JDK_JAVA_OPTIONS=@" + file));
    command.addAll(createSecuredProgram(List.of()).command());

    assertThat(findRaces(new RaceProgram(options, command), SiteKind.ATOMIC)).isNotEmpty();
  }

  private RaceProgram createSecuredProgram(List<String> javaOptions) {
    List<String> command = new ArrayList<>(List.of(JAVA.toString()));
    command.addAll(javaOptions);
    command.addAll(List.of("-cp", directory.toString(), "Races", "lock"));
    return new RaceProgram(options, command);
  }
}
