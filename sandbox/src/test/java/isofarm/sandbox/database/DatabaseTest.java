package isofarm.sandbox.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import isofarm.sandbox.ReproducibleRun;
import isofarm.sandbox.Sandbox;
import isofarm.sandbox.SandboxOptions;
import isofarm.sandbox.Script;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(600)
class DatabaseTest {
  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb", "etcd"})
  void killsAndRestartsRepeatExactly(String name, @TempDir Path directory) throws Exception {
    Database database = Database.createByName(name);
    assumeTrue(
        "true".equals(System.getenv("CI"))
            || Files.isExecutable(Path.of(database.command().get(0))),
        name + " is not installed");
    Path template = directory.resolve("template");
    database.createTemplate(SandboxOptions.ofSeed(1), template);
    Script<List<String>> script =
        sandbox -> DatabaseBenchmark.runWithRestarts(database, sandbox, template);

    ReproducibleRun<List<String>> first = Sandbox.runReproducibly(SandboxOptions.ofSeed(1), script);
    ReproducibleRun<List<String>> second =
        Sandbox.runReproducibly(
            SandboxOptions.ofSeed(1).withYieldPoints(first.yieldPoints()), script);

    assertThat(first.value()).hasSizeGreaterThan(200);
    assertThat(second).isEqualTo(first);
  }
}
