package isofarm.target.syscall;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;

/**
 * Gives a command standard streams that stay open for its descendants. The JDK closes its own pipes
 * when the command exits, so a server in the background would get SIGPIPE.
 */
final class StandardPipes {
  private StandardPipes() {}

  /**
   * Standard input stays open and empty until the command has exited and {@code outputConsumer} has
   * closed its stream.
   */
  static Process startProcess(ProcessBuilder builder, Consumer<InputStream> outputConsumer)
      throws IOException {
    int[] inputPipe = {-1, -1};
    int[] outputPipe = {-1, -1};
    try {
      Libc.checkResult("pipe2", Libc.pipe2(inputPipe, Libc.O_CLOEXEC));
      Libc.checkResult("pipe2", Libc.pipe2(outputPipe, Libc.O_CLOEXEC));
      Process process =
          builder
              .redirectInput(getDescriptorFile(inputPipe[0]))
              .redirectOutput(getDescriptorFile(outputPipe[1]))
              .redirectErrorStream(true)
              .start();
      OutputStream input = new FileOutputStream(getDescriptorFile(inputPipe[1]));
      outputConsumer.accept(
          new FilterInputStream(new FileInputStream(getDescriptorFile(outputPipe[0]))) {
            @Override
            public void close() throws IOException {
              var unused = process.onExit().thenRun(() -> IOUtils.closeQuietly(input));
              super.close();
            }
          });
      return process;
    } finally {
      for (int descriptor : new int[] {inputPipe[0], inputPipe[1], outputPipe[0], outputPipe[1]}) {
        Libc.close(descriptor);
      }
    }
  }

  static File getDescriptorFile(int descriptor) {
    return new File("/proc/self/fd/" + descriptor);
  }
}
