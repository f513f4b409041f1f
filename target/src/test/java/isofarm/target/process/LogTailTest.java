package isofarm.target.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogTailTest {
  @Test
  void lineThatTheCapacityCutsIsOmitted() {
    LogTail log = new LogTail(text -> text);

    log.appendNote("secret-value\n" + "x".repeat(LogTail.CAPACITY - 8));

    assertThat(log.readText()).startsWith("[14 earlier bytes omitted]\nx").doesNotContain("value");
  }

  @Test
  void chunkAboveTheCapacityKeepsItsEnd() {
    LogTail log = new LogTail(text -> text);

    log.appendNote("line\n".repeat(LogTail.CAPACITY) + "end");

    assertThat(log.readText()).endsWith("line\n".repeat(LogTail.CAPACITY / 6) + "end\n");
  }
}
