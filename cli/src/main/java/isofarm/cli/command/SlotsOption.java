package isofarm.cli.command;

import picocli.CommandLine.Option;

/** How many replays a command without a cluster runs at once. */
final class SlotsOption {
  private static final int MAXIMUM_DEFAULT = 8;

  @Option(
      names = "--slots",
      paramLabel = "K",
      converter = PositiveCount.class,
      description = "Target instances to use at once (default: the cores, at most 8).")
  int count = Math.min(MAXIMUM_DEFAULT, Runtime.getRuntime().availableProcessors());
}
