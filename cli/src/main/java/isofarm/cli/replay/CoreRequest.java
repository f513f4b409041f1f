package isofarm.cli.replay;

import static isofarm.report.table.ReplayCommand.quoteWord;

import isofarm.base.InconclusiveException;
import isofarm.sandbox.core.CoreFile;
import isofarm.target.Instance;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes the core files of {@code replay --core-at}, once. */
public final class CoreRequest {
  private final int stepNumber;
  private final Path parentDirectory;
  private boolean isWritten;

  /** {@code stepNumber} counts from 1. The number after the last step means the replay's end. */
  public CoreRequest(int stepNumber, Path parentDirectory) {
    this.stepNumber = stepNumber;
    this.parentDirectory = parentDirectory;
  }

  /** Called before the step at {@code scheduleIndex}. A replay may skip the requested one. */
  void writeCoresIfDue(Instance instance, int scheduleIndex) throws InterruptedException {
    if (isWritten || scheduleIndex < stepNumber - 1) {
      return;
    }
    isWritten = true;
    try {
      Path directory = createDirectory();
      List<CoreFile> cores = instance.writeCores(directory);
      System.err.println(
          cores.isEmpty()
              ? "No process of the target runs before step " + stepNumber + "."
              : "Wrote the core files before step " + stepNumber + ". Open them with:");
      for (CoreFile core : cores) {
        System.err.printf(
            "  gdb -iex %s %s %s%n",
            quoteWord("set solib-search-path " + directory),
            quoteWord(core.program().toString()),
            quoteWord(core.file().toString()));
      }
    } catch (IOException | UncheckedIOException e) {
      throw new InconclusiveException("--core-at: cannot write a core file: " + e, e);
    }
  }

  /** The cores of an earlier command stay, with the binaries of their build. */
  private Path createDirectory() throws IOException {
    String name = "cores-step-" + stepNumber;
    Path directory = parentDirectory.resolve(name);
    for (int number = 2; Files.exists(directory); number++) {
      directory = parentDirectory.resolve(name + "." + number);
    }
    return Files.createDirectory(directory);
  }

  /** Called at the end of a replay of {@code stepCount} steps. */
  void finishReplay(Instance instance, int stepCount) throws InterruptedException {
    if (!isWritten && stepNumber <= stepCount) {
      System.err.println(
          "The replay ended without step " + stepNumber + ", so the cores show its end.");
    }
    writeCoresIfDue(instance, Integer.MAX_VALUE);
  }
}
