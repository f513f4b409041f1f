package isofarm.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.PatternLayout;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import isofarm.report.table.ControlCharacters;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sends the log to standard error. An XML configuration would slow the start of each process. */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext loggers) {
    PatternLayout layout = new EscapingLayout();
    layout.setContext(loggers);
    layout.setPattern("%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %-5level %logger{0}: %msg%n");
    layout.start();
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setContext(loggers);
    encoder.setLayout(layout);
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggers);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.WARN);
    root.addAppender(appender);
    loggers
        .getLogger("isofarm")
        .setLevel(Level.toLevel(System.getenv("ISOFARM_LOG_LEVEL"), Level.INFO));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** A message can quote a target's output. */
  private static final class EscapingLayout extends PatternLayout {
    private static final Pattern LINE_TEXT = Pattern.compile("[^\t\n]+");

    @Override
    public String doLayout(ILoggingEvent event) {
      return LINE_TEXT
          .matcher(super.doLayout(event))
          .replaceAll(text -> Matcher.quoteReplacement(ControlCharacters.escapeLine(text.group())));
    }
  }
}
