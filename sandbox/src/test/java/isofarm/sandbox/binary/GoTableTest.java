package isofarm.sandbox.binary;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.sandbox.code.ElfFile;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GoTableTest {
  private static final int TEXT_START_OFFSET = 24;

  @TempDir Path directory;

  /** Go 1.26 leaves the start of the code out of the table's header. */
  @Test
  void strippedCgoProgramNeedsNoAddressInTheHeader() throws Exception {
    try (InputStream input = getClass().getResourceAsStream("/programs/races.go")) {
      Files.copy(input, directory.resolve("races.go"));
    }
    Process build =
        new ProcessBuilder(
                "sh",
                "-c",
                "GOCACHE=$PWD/cache CGO_ENABLED=1 GOFLAGS= go build"
                    + " -ldflags '-s -w -linkmode=external' -o program races.go")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    assertThat(build.getInputStream()).isEmpty();
    assertThat(build.waitFor()).isZero();
    ElfFile file =
        new ElfFile(
            ByteBuffer.wrap(Files.readAllBytes(directory.resolve("program")))
                .order(ByteOrder.LITTLE_ENDIAN));
    List<Integer> expectedAddresses = listFunctionAddresses(file);

    file.bytes.putLong(file.findSection("\\.gopclntab").offset() + TEXT_START_OFFSET, 0);

    assertThat(listFunctionAddresses(file)).isNotEmpty().isEqualTo(expectedAddresses);
  }

  private static List<Integer> listFunctionAddresses(ElfFile file) {
    GoTable table = GoTable.readTable(file, file.findSection("\\.text"), new SymbolTable(file));
    assertThat(table).isNotNull();
    return table.listFunctions().stream().map(FunctionTable.Function::start).toList();
  }
}
