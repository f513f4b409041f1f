package isofarm.target.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;

/** Copies data directories. */
public final class DirectoryCopy {
  private DirectoryCopy() {}

  /** Unlike the JDK, cp keeps owners and holes, and clones blocks where the file system can. */
  public static void copyDirectory(Path source, Path destination)
      throws IOException, InterruptedException {
    Process copy =
        new ProcessBuilder(
                "cp", "-RT", "--preserve=mode,ownership", source.toString(), destination.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(copy.getInputStream().readAllBytes(), UTF_8);
    if (copy.waitFor() != 0) {
      throw new IOException("cannot copy the directory " + source + ": " + output.strip());
    }
  }
}
