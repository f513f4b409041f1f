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
}
