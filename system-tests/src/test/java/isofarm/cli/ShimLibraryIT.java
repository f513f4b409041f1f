package isofarm.cli;

import static isofarm.cli.IsofarmProcess.LAUNCHER;
import static isofarm.cli.IsofarmProcess.ROOT;
import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The C, Go and Rust libraries, their examples and exported tests, from a copy of the distribution.
 */
class ShimLibraryIT {
  private static final Path DISTRIBUTION = LAUNCHER.getParent().getParent();

  enum Language {
    CPP(
        "case.cpp",
        "g++ -std=c++17 -O1 -Wall -Wextra -Werror -I../shims/c shim.cpp -pthread -o server",
        "g++ -std=c++17 -Wall -Wextra -Werror -fsanitize=address,undefined -DISOFARM_TEST"
            + " -I../shims/c shim.cpp case.cpp -pthread -o test && ./test"),
    GO("case_test.go", "go build -o server", "go test -count=1"),
    RUST(
        "src/case.rs",
        "cargo build --offline --release && cp target/release/shim server",
        "cargo test --offline");

    final String testFile;
    final String buildCommand;
    final String testCommand;

    Language(String testFile, String buildCommand, String testCommand) {
      this.testFile = testFile;
      this.buildCommand = buildCommand;
      this.testCommand = testCommand;
    }

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @TempDir Path directory;

  @BeforeEach
  void copySources() throws Exception {
    Path stores = ROOT.resolve("system-tests/src/test/resources/shims");
    assertSuccess(
        runShell("cp -r '%s'/shims '%1$s'/examples '%s'/* .".formatted(DISTRIBUTION, stores)));
  }

  @ParameterizedTest
  @EnumSource
  void correctStoresPassDoctorAndFuzzing(Language language) throws Exception {
    buildServer(language);

    for (String mode : List.of("snapshot", "locking")) {
      Result doctor = assertCorrectTarget(writeCampaign(language, mode));
      assertThat(doctor.stdout())
          .containsPattern("Optional features: .*" + (mode.equals("locking") ? "waits" : "batch"));
      if (mode.equals("snapshot")) {
        assertThat(doctor.stdout())
            .contains("reverse-scan, scan-limit, delete-range, savepoint, conditional-put");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void exportedTestsFailUntilTheBugIsFixed(Language language) throws Exception {
    buildServer(language);
    Path campaign = writeCampaign(language, "lost-update");
    Result fuzz =
        runIsofarm(directory, "fuzz", campaign, "--seed=1", "--operations=3000", "--out=run");
    assertThat(fuzz.exitCode()).as(fuzz.toString()).isOne();
    Result shrink =
        runShell(
            ("'%s' shrink \"$(find run -name '*.finding' | sort | head -1)\" --campaign '%s' --out shrunk --slots 2"
                    + "; cp shrunk/cases/*.json case.json")
                .formatted(LAUNCHER, campaign));
    assertThat(directory.resolve("case.json")).as(shrink.toString()).exists();

    String test = exportTest(language);
    assertThat(test).doesNotContain("isofarm replay");
    assertThat(test.lines()).hasSizeLessThan(45);
    Result failure = runTest(language, "lost-update");
    assertThat(failure.exitCode()).isNotZero();
    assertThat(failure.toString()).contains("the anomaly recurs");
    assertSuccess(runTest(language, "snapshot"));
    if (language == Language.CPP) {
      // A fix with locks blocks steps that did not block in the case.
      assertSuccess(runTest(language, "locking"));
    }

    // One run cannot decide a case that missed a replay.
    ObjectNode edited = (ObjectNode) Json.MAPPER.readTree(directory.resolve("case.json").toFile());
    edited.withObject("/replays").put("runs", 10).put("hits", 9);
    Json.MAPPER.writeValue(directory.resolve("case.json").toFile(), edited);
    assertThat(exportTest(language)).contains("isofarm replay");
    assertThat(runTest(language, "lost-update").exitCode()).isNotZero();
    assertSuccess(runTest(language, "snapshot"));
  }

  /** The Go and Rust examples take their databases from Debian's packages instead of a registry. */
  @ParameterizedTest
  @ValueSource(strings = {"lmdb", "badger", "lmdb-rust"})
  void examplePassesDoctorAndFuzzing(String name) throws Exception {
    assertSuccess(
        runShell(
            switch (name) {
              case "lmdb" -> "make -C examples/lmdb-shim CFLAGS=-Werror";
              case "badger" ->
                  "mkdir src && cp -r shims/go src/isofarm && cp -r examples/badger-shim src"
                      + " && GO111MODULE=off CGO_ENABLED=0 GOPATH=$PWD:/usr/share/gocode"
                      + " go build -o examples/badger-shim/build/ badger-shim";
              default ->
                  "cd examples/lmdb-rust-shim && mkdir .cargo && printf '%s\\n' '[source]'"
                      + " 'crates-io.replace-with = \"debian\"'"
                      + " 'debian.directory = \"/usr/share/cargo/registry\"' > .cargo/config.toml"
                      + " && cargo build --offline --release --target-dir build";
            }));

    assertCorrectTarget(directory.resolve("examples/" + name + ".yaml"));
  }

  private Result assertCorrectTarget(Path campaign) throws Exception {
    Result doctor = runIsofarm(directory, "doctor", campaign);
    assertSuccess(doctor);
    for (int seed = 1; seed <= 2; seed++) {
      Path output = Files.createTempDirectory(directory, "run");
      assertSuccess(
          runIsofarm(
              directory,
              "fuzz",
              campaign,
              "--seed=" + seed,
              "--operations=2000",
              "--out=" + output));
    }
    return doctor;
  }

  private void buildServer(Language language) throws Exception {
    assertSuccess(runShell("cd " + language.getName() + " && " + language.buildCommand));
  }

  private Path writeCampaign(Language language, String mode) throws Exception {
    return Files.writeString(
        directory.resolve(mode + ".yaml"),
        """
        target:
          command: [%s/server, "{port}"]
          env: {STORE_MODE: %s}
        isolation: snapshot-isolation
        """
            .formatted(language.getName(), mode));
  }

  private String exportTest(Language language) throws Exception {
    Path file = directory.resolve(language.getName()).resolve(language.testFile);
    assertSuccess(
        runIsofarm(
            directory, "export", "case.json", "--format=" + language.getName(), "--out=" + file));
    return Files.readString(file);
  }

  private Result runTest(Language language, String mode) throws Exception {
    return runShell(
        "export STORE_MODE=%s ISOFARM='%s' ISOFARM_CAMPAIGN='%s' && cd %s && %s"
            .formatted(
                mode,
                LAUNCHER,
                writeCampaign(language, mode),
                language.getName(),
                language.testCommand));
  }

  private Result runShell(String command) throws Exception {
    try (var shell = new IsofarmProcess(Path.of("sh"), directory, "-c", command)) {
      return shell.waitForExit();
    }
  }

  private static void assertSuccess(Result result) {
    assertThat(result.exitCode()).as(result.toString()).isZero();
  }
}
