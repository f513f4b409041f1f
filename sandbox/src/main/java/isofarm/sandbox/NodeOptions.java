package isofarm.sandbox;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * How to start a node.
 *
 * @param command a program without a slash is searched in the PATH of {@code environment}
 * @param environment all variables; none is inherited
 * @param output receives the standard output and the standard error, on the tracer thread
 * @param usesAgent whether JVMs load the agent without which their code has no preemption site
 */
public record NodeOptions(
    List<String> command,
    Map<String, String> environment,
    Path workingDirectory,
    Consumer<byte[]> output,
    boolean usesAgent) {
  public NodeOptions(
      List<String> command,
      Map<String, String> environment,
      Path workingDirectory,
      Consumer<byte[]> output) {
    this(command, environment, workingDirectory, output, true);
  }

  public NodeOptions {
    if (command.isEmpty()) {
      throw new IllegalArgumentException("command is empty");
    }
    command = List.copyOf(command);
    environment = Map.copyOf(environment);
  }
}
