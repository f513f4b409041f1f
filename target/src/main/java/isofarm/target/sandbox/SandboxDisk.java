package isofarm.target.sandbox;

import isofarm.base.InconclusiveException;
import isofarm.history.step.Action;
import isofarm.history.step.DiskLoss;
import isofarm.sandbox.disk.Disk;
import isofarm.sandbox.disk.DiskFault;
import isofarm.sandbox.disk.LossPattern;
import isofarm.target.NodeDisk;
import java.io.IOException;
import java.util.Set;
import java.util.function.Consumer;

/** The disk model of one sandboxed node. */
final class SandboxDisk implements NodeDisk {
  private final Disk disk;
  private Consumer<String> effects = effect -> {};
  private boolean isHolding;

  SandboxDisk(Disk disk) {
    this.disk = disk;
  }

  @Override
  public void setEffectListener(Consumer<String> listener) {
    effects = listener;
  }

  @Override
  public void holdWrites(int passCount, int holdCount) {
    disk.setFault(new DiskFault(DiskFault.Kind.HOLD_WRITE, passCount, holdCount, effects));
    isHolding = true;
  }

  @Override
  public void holdSyncs(int passCount, int holdCount) {
    disk.setFault(new DiskFault(DiskFault.Kind.HOLD_SYNC, passCount, holdCount, effects));
    isHolding = true;
  }

  @Override
  public void failCalls(Action.DiskError.Kind kind, int passCount, int failureCount) {
    DiskFault.Kind faultKind =
        switch (kind) {
          case SHORTEN_WRITE -> DiskFault.Kind.SHORT_WRITE;
          case FILL_DISK -> DiskFault.Kind.NO_SPACE;
          case FAIL_WRITE -> DiskFault.Kind.WRITE_ERROR;
          case FAIL_SYNC -> DiskFault.Kind.SYNC_ERROR;
          case FAIL_WRITEBACK -> DiskFault.Kind.WRITEBACK_ERROR;
        };
    disk.setFault(new DiskFault(faultKind, passCount, failureCount, effects));
    isHolding = false;
  }

  @Override
  public void endHold() {
    endFault();
  }

  @Override
  public void endErrors() {
    if (!isHolding) {
      endFault();
    }
  }

  void endFault() {
    disk.setFault(null);
    isHolding = false;
  }

  @Override
  public boolean hasHold() {
    return isHolding;
  }

  @Override
  public boolean hasError() {
    return hasFailedCall() || (disk.getFault() != null && !isHolding);
  }

  @Override
  public boolean hasFailedCall() {
    return disk.hasFailedCall();
  }

  /** Takes effect at the node's next start. */
  void schedulePowerLoss(DiskLoss loss) {
    disk.schedulePowerLoss(new LossPattern(loss.seed(), Set.copyOf(loss.changeNumbers())), effects);
  }

  long countWrites() {
    try {
      return disk.countWrites();
    } catch (IOException e) {
      throw new InconclusiveException("cannot read the files of a sandbox: " + e, e);
    }
  }

  void markDurable() {
    try {
      disk.startSync().finishSync();
    } catch (IOException e) {
      throw new InconclusiveException("cannot sync the files of a sandbox: " + e, e);
    }
  }
}
