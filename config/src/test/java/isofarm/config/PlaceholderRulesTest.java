package isofarm.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlaceholderRulesTest {
  @TempDir private Path directory;

  private TargetSpec readTarget(int nodeCount, String argument, String faults) throws IOException {
    String text =
        "target:\n  nodes: %d\n  command: [./server, \"{port}\", \"{port:peer}\", \"%s\"]\nisolation: serializable\nfaults: [%s]\n"
            .formatted(nodeCount, argument, faults);
    return CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text)).target();
  }

  @Test
  void readsNodesAndFaultsInAnyOrderAndLetterCase() throws IOException {
    TargetSpec target =
        readTarget(3, "{proxy:peer} {proxy:peer:3} ${proxy}", "Partition, KILL, kill");
    assertThat(target.nodes()).isEqualTo(3);
    assertThat(target.faults()).containsExactly(FaultType.KILL, FaultType.PARTITION);
  }

  @Test
  void rejectsFaultsWithClientCommand() {
    assertThatThrownBy(() -> readTarget(1, "", "kill]\nclient_command: [./client"))
        .hasMessageContaining("not to client_command");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "3 | {proxy:peer:4} | kill | c.yaml:3: target.command: {proxy:peer:4} names node 4",
        "3 | {port:peer:x} | kill | unknown placeholder {port:peer:x}; expected {port:NAME}",
        "3 | {port:peer:4} | kill | {port:peer:4} names node 4",
        "3 | {client_port:4} | kill | {client_port:4} names node 4",
        "3 | {client_port:first} | kill | unknown placeholder {client_port:first}",
        "3 | {addresses:peer:1} | kill | unknown placeholder",
        "3 | {proxy:peer:0} | kill | unknown placeholder",
        "3 | {proxies:peer:1} | kill | unknown placeholder",
        "3 | {proxies:raft} | kill | refers to {port:raft}",
        "1 | {node} | partition | c.yaml:5: faults: partition requires",
        "1 | {proxies:peer} | partition | partition requires",
        "17 | {node} | kill | expected at most 16",
        "1 | {node} | crash | expected one of: kill, pause, partition"
      })
  void rejectsInconsistentCampaign(int nodeCount, String argument, String faults, String message) {
    assertThatThrownBy(() -> readTarget(nodeCount, argument, faults))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message);
  }
}
