package isofarm.sandbox.file;

import static isofarm.sandbox.file.PollEvents.POLLOUT;

import java.util.function.Consumer;

/** The standard output and standard error of a node. */
public final class OutputFile extends VirtualFile {
  private final Consumer<byte[]> output;

  public OutputFile(Consumer<byte[]> output) {
    this.output = output;
  }

  @Override
  public int getReadyEvents() {
    return POLLOUT;
  }

  @Override
  public int writeData(byte[] bytes) {
    output.accept(bytes);
    return bytes.length;
  }
}
