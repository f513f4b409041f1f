package isofarm.replication.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClientRecordTest {
  @Test
  void checkReportsLostWritesAndStaleReadsOnly() {
    ClientRecord record = new ClientRecord();
    List.of("WRITE 10 0 x", "WRITE 20 1 y", "READ 15 1").forEach(record::recordLine);
    assertThat(record.findViolations(List.of("x", "y", "unacknowledged"))).isEmpty();
    assertThat(record.findViolations(List.of("x", "z")))
        .singleElement()
        .asString()
        .startsWith("lost");

    record.recordLine("READ 25 1");
    assertThat(record.findViolations(List.of("x", "y")))
        .singleElement()
        .asString()
        .startsWith("stale");
  }
}
