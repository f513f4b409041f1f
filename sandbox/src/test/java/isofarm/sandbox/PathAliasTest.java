package isofarm.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An emulated file is emulated under each of its paths. */
@Timeout(120)
class PathAliasTest {
  @ParameterizedTest
  @CsvSource({
    "/dev/urandom, /dev/./urandom",
    "/dev/urandom, //dev/shm/../random",
    "/dev/urandom, urandom",
    "/dev/urandom, /tmp/link",
    "/proc/sys/kernel/random/boot_id, ../proc/sys/kernel/random/boot_id",
    "/proc/self/mounts, /./proc/self/mounts"
  })
  void aliasHasTheContentOfItsFile(String path, String alias) throws Exception {
    assertThat(readPrefix(alias)).isEqualTo(readPrefix(path));
  }

  private static Programs.Result readPrefix(String path) throws Exception {
    try (Sandbox sandbox = Sandbox.create(SandboxOptions.ofSeed(1))) {
      String script = "ln -s /dev/urandom /tmp/link; cd /dev; od -An -tx1 -N200 " + path;
      Programs.Result result = Programs.runCommand(sandbox, "sh", "-c", script);
      assertThat(result.exitCode()).as(result.output()).isZero();
      return result;
    }
  }
}
