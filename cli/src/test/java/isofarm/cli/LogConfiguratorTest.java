package isofarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.OutputStreamAppender;
import java.io.ByteArrayOutputStream;
import org.junit.jupiter.api.Test;

class LogConfiguratorTest {
  @Test
  void escapeSequencesInMessagesAndExceptionsAreLoggedAsText() {
    LoggerContext context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    new LogConfigurator().configure(context);
    Logger logger = context.getLogger(Logger.ROOT_LOGGER_NAME);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ((OutputStreamAppender<?>) logger.iteratorForAppenders().next()).setOutputStream(output);

    logger.error("log: {}", "\u001b[2J", new IllegalStateException("\u001b]0;title"));

    assertThat(output.toString(UTF_8))
        .contains("[2J", "]0;title", "\n\tat ")
        .doesNotContain("\u001b");
  }
}
