package isofarm.cli;

import isofarm.api.ApiException;
import isofarm.base.Durations;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.report.table.ControlCharacters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import picocli.CommandLine;

/**
 * Runs a picocli command with the shared value converters and the mapping of failures to exit
 * codes.
 */
public final class CommandRunner {
  private CommandRunner() {}

  /** Returns the exit code. No failure of the program itself is reported as an anomaly. */
  public static int executeCommand(CommandLine commandLine, String[] arguments) {
    commandLine
        .registerConverter(Duration.class, adaptParser(Durations::parseDuration))
        .registerConverter(ConsistencyModel.class, adaptParser(ConsistencyModel::parseName))
        .registerConverter(IsolationLevel.class, adaptParser(IsolationLevel::parseName))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(
            (exception, unusedArguments) ->
                mapExitCode(exception.getCommandLine(), reportUsageError(exception)))
        .setExecutionExceptionHandler(
            (exception, command, unusedResult) -> mapExitCode(command, reportFailure(exception)));
    try {
      return commandLine.execute(arguments);
    } catch (Error e) {
      List<CommandLine> commands = commandLine.getParseResult().asCommandLineList();
      return mapExitCode(commands.get(commands.size() - 1), reportFailure(e));
    }
  }

  /** A command that declares its own exit code for invalid input has it for every failure. */
  private static int mapExitCode(CommandLine command, int exitCode) {
    int declaredCode = command.getCommandSpec().exitCodeOnInvalidInput();
    return declaredCode == ExitCodes.INVALID_INPUT ? exitCode : declaredCode;
  }

  private static <T> CommandLine.ITypeConverter<T> adaptParser(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (InvalidInputException e) {
        throw new CommandLine.TypeConversionException(e.getMessage());
      }
    };
  }

  private static int reportUsageError(CommandLine.ParameterException exception) {
    System.err.println("isofarm: " + exception.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(exception, System.err);
    System.err.println(
        "See '" + exception.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    return ExitCodes.INVALID_INPUT;
  }

  /** Prints {@code failure} and returns its exit code. */
  public static int reportFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException)) {
      return reportFailure(cause);
    }
    boolean isInvalidInput =
        failure instanceof InvalidInputException || failure instanceof ApiException;
    if (isInvalidInput || failure instanceof InconclusiveException) {
      System.err.println(ControlCharacters.escapeLog("isofarm: " + failure.getMessage()));
    } else if (failure instanceof InterruptedException
        || failure instanceof CancellationException) {
      System.err.println("isofarm: interrupted");
    } else if (failure instanceof AccessDeniedException denied) {
      System.err.println("isofarm: " + denied.getFile() + ": permission denied");
    } else if (failure instanceof IOException) {
      // The name of a subclass, such as NoSuchFileException, is often the only statement of the
      // cause.
      boolean hasSubclass = failure.getClass() != IOException.class;
      System.err.println("isofarm: I/O error: " + (hasSubclass ? failure : failure.getMessage()));
    } else if (failure instanceof OutOfMemoryError) {
      System.err.println("isofarm: out of memory; raise the limit, as in ISOFARM_JAVA_OPTS=-Xmx4g");
    } else {
      System.err.print("isofarm: internal error: ");
      failure.printStackTrace(System.err);
    }
    return isInvalidInput ? ExitCodes.INVALID_INPUT : ExitCodes.INCONCLUSIVE;
  }
}
