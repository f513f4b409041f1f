package isofarm.sandbox.file;

import static isofarm.sandbox.file.PollEvents.POLLIN;
import static isofarm.sandbox.file.PollEvents.POLLOUT;

import isofarm.sandbox.schedule.Choices;
import java.nio.ByteBuffer;

/** /dev/random and /dev/urandom. */
public final class RandomFile extends VirtualFile {
  private final Choices.Source entropy;

  public RandomFile(Choices.Source entropy) {
    this.entropy = entropy;
  }

  @Override
  public int getReadyEvents() {
    return POLLIN | POLLOUT;
  }

  @Override
  public int readData(ByteBuffer target, boolean isPeek) {
    int length = target.remaining();
    target.put(entropy.generateBytes(length));
    return length;
  }

  @Override
  public int writeData(byte[] bytes) {
    return bytes.length;
  }
}
