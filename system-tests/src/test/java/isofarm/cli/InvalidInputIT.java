package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each mistake is refused before a target starts or a cluster is contacted. */
class InvalidInputIT {
  private static final Path FIXTURES =
      IsofarmProcess.ROOT.resolve("history/src/test/resources/format-1");

  @TempDir static Path directory;

  @BeforeAll
  static void createFiles() throws Exception {
    Files.write(directory.resolve("file"), new byte[] {(byte) 0xff});
    Files.createFile(directory.resolve("empty"));
    Files.createDirectory(directory.resolve("dir"));
    Files.writeString(directory.resolve("dir/campaign.yaml"), "name: nightly\n");
    Files.createSymbolicLink(directory.resolve("link"), Path.of("missing"));
    Files.copy(FIXTURES.resolve("history.jsonl"), directory.resolve("history.jsonl"));
    assertThat(runIsofarm(directory, "init", "--replicas", 1, "--tls").exitCode()).isZero();
    Files.writeString(directory.resolve("dir/cluster.json"), "null");
    String campaign = "isolation: serializable\ntarget:\n  command: [./server, '{port}']\n";
    Files.writeString(directory.resolve("strategy.yaml"), campaign + "strategy: unknown\n");
    Files.writeString(directory.resolve("bundle.yaml"), campaign + "  bundle: invalid.zip\n");
    Files.writeString(directory.resolve("invalid.zip"), "text");
    writeEditedCase("no-steps.json", root -> root.putArray("steps"));
    writeEditedCase("no-begin.json", root -> root.withArray("steps").remove(1));
    writeEditedCase("no-target.json", root -> root.putObject("target"));
  }

  private static void writeEditedCase(String name, Consumer<ObjectNode> edit) throws IOException {
    ObjectNode root = (ObjectNode) Json.MAPPER.readTree(FIXTURES.resolve("case.json").toFile());
    edit.accept(root);
    Files.writeString(directory.resolve(name), root.toString());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          fuzz c.yaml --seed 1 --out file                  | file is not a directory
          fuzz c.yaml --seed 1 --out file/run              | file is not a directory
          fuzz c.yaml --seed 1 --out link                  | link is not a directory
          fuzz c.yaml --seed 1 --out=                      | the path is empty
          run --out file                                   | file is not a directory
          run --out dir                                    | would overwrite dir/campaign.yaml
          check history.jsonl --model serializable --out file | file is not a directory
          shrink case.json --campaign c.yaml --out file    | file is not a directory
          replay case.json --core-at 1                     | --core-at requires --keep-data
          replay case.json --keep-data file                | file is not a directory
          proxy c.yaml --out file                          | file is not a directory
          init --out file                                  | file is not a directory
          submit c.yaml --wait --out file                  | file is not a directory
          submit c.yaml --out dir                          | --out needs --wait
          report --out file                                | file is not a directory
          worker --data file                               | file is not a directory
          coordinator --data file                          | file is not a directory
          coordinator --config file                        | file is not a directory
          export history.jsonl --out file/case.py          | file is not a directory
          export history.jsonl --out dir                   | is not a regular file
          admin backup dir                                 | is not a regular file
          worker --traffic-log dir                         | cannot open the traffic log dir
          coordinator --bind-api-port 99999                | expected a port from 0 to 65535
          coordinator --progress-timeout 0                 | must be above 0
          status --token-file dir                          | dir: Is a directory
          status --token-file file                         | file: not UTF-8 text
          status --ca-file missing                         | missing: no such file
          status --ca-file file                            | file: not a PEM certificate
          status --config dir                              | expected an object, got null
          status --endpoints https://127.0.0.1:99999       | has a port above 65535
          doctor strategy.yaml                             | strategy.yaml: unknown strategy
          submit bundle.yaml                               | cannot unpack target.bundle
          replay no-steps.json                             | the proof cites steps[1]
          replay no-target.json                            | 'target/protocol' is missing
          export no-begin.json                             | which does not exist
          doctor dir                                       | dir: Is a directory
          replay history.jsonl                             | history.jsonl: not a case file
          export empty --format edn                        | empty: the history has no steps
          """)
  void exitsWithTwoAndNamesTheCause(String arguments, String expectedMessage) throws Exception {
    Result result = runIsofarm(directory, (Object[]) arguments.split(" "));

    assertThat(result.stderr()).contains(expectedMessage).doesNotContain("java.");
    assertThat(result.exitCode()).isEqualTo(2);
  }
}
