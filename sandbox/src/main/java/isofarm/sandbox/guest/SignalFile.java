package isofarm.sandbox.guest;

import static isofarm.sandbox.file.PollEvents.POLLIN;

import isofarm.sandbox.file.VirtualFile;

/** The readiness of a signalfd, for the process that created it. The kernel performs the reads. */
public final class SignalFile extends VirtualFile {
  public long mask;
  private final GuestProcess process;

  public SignalFile(GuestProcess process, long mask) {
    this.process = process;
    this.mask = mask;
    process.signals.files.add(this);
  }

  public boolean isReadable(GuestThread thread) {
    return (thread.process.signals.getPendingSignals(thread) & mask) != 0;
  }

  @Override
  public int getReadyEvents() {
    for (GuestThread thread : process.threads) {
      if (isReadable(thread)) {
        return POLLIN;
      }
    }
    return 0;
  }

  @Override
  public void closeFile() {
    super.closeFile();
    process.signals.files.remove(this);
  }
}
