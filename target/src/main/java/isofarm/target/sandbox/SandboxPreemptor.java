package isofarm.target.sandbox;

import isofarm.history.step.SourceFrame;
import isofarm.sandbox.Sandbox;
import isofarm.sandbox.binary.Frame;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.Locations;
import isofarm.sandbox.preempt.Preemption;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.target.Preemptor;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The preemptions of one sandbox. */
record SandboxPreemptor(Sandbox sandbox) implements Preemptor {
  @Override
  public Preemption armSelector(
      int node, Set<SiteKind> kinds, Predicate<Hit> selector, Duration maxDuration) {
    return sandbox.getPreemptions().armSelector(node, kinds, selector, maxDuration.toNanos());
  }

  @Override
  public Preemption armDrawnAccesses(
      int node, long seed, Predicate<Hit> selector, Duration maxDuration) {
    return sandbox.getPreemptions().armDrawnAccesses(node, seed, selector, maxDuration.toNanos());
  }

  @Override
  public Preemption armLocation(int node, String location, int hitCount, Duration maxDuration) {
    return sandbox.getPreemptions().armLocation(node, location, hitCount, maxDuration.toNanos());
  }

  @Override
  public boolean hasBreakpoints() {
    return sandbox.getPreemptions().hasBreakpoints();
  }

  @Override
  public void sampleAllAccesses() {
    sandbox.getPreemptions().sampleAllAccesses();
  }

  @Override
  public boolean isOwnLocation(String location) {
    return sandbox.getLocations().isOwnLocation(location);
  }

  @Override
  public List<SourceFrame> describeLocation(String location) {
    return convertFrames(sandbox.getLocations().describeLocation(location));
  }

  @Override
  public Supplier<List<SourceFrame>> recordCallers() {
    Locations locations = sandbox.getLocations();
    locations.recordCallers();
    return () -> convertFrames(locations.getCurrentCallers());
  }

  private static List<SourceFrame> convertFrames(List<Frame> frames) {
    return frames.stream()
        .map(
            frame ->
                new SourceFrame(frame.function(), frame.file(), frame.line(), frame.isLibrary()))
        .toList();
  }
}
