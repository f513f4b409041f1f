package isofarm.search.fault;

import isofarm.execution.Release;
import isofarm.history.step.Action;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A queue of instructions that choose releases. Each runs once the earlier releases have been
 * executed, so it can depend on their replies.
 */
final class Script {
  private final Deque<Runnable> instructions = new ArrayDeque<>();

  /**
   * The instructions that the running one has added. They precede all others, like the body of a
   * called method.
   */
  private final Deque<Runnable> addedInstructions = new ArrayDeque<>();

  private final Queue<Release> releases = new ArrayDeque<>();
  private boolean awaitsReplies;
  private boolean isRacing;

  void addInstruction(Runnable instruction) {
    addedInstructions.add(instruction);
  }

  /** Adds an instruction that is repeated until it returns false. */
  void addLoop(BooleanSupplier body) {
    addInstruction(
        () -> {
          if (body.getAsBoolean()) {
            addLoop(body);
          }
        });
  }

  /** Adds an instruction that is repeated until it returns false, at most {@code limit} times. */
  void addLoop(int limit, BooleanSupplier body) {
    addInstruction(
        () -> {
          if (limit > 0 && body.getAsBoolean()) {
            addLoop(limit - 1, body);
          }
        });
  }

  void addAction(Action action) {
    addInstruction(() -> emitRelease(new Release(0, action)));
  }

  /** Releases {@code release} as a part of the running instruction. */
  void emitRelease(Release release) {
    releases.add(release);
    isRacing = release.isRequest() && release.raced();
  }

  /** Returns whether the running instruction has emitted a release. */
  boolean hasRelease() {
    return !releases.isEmpty();
  }

  /** Makes the executor await quiescence if the latest release has raced. */
  void endRace() {
    awaitsReplies |= isRacing;
  }

  /**
   * Makes the executor collect replies before the next instruction. A statement must be
   * outstanding.
   */
  void awaitReplies() {
    awaitsReplies = true;
  }

  /** Returns null after {@link #awaitReplies}, and once no instruction is left. */
  @Nullable Release chooseRelease() {
    while (releases.isEmpty()) {
      while (!addedInstructions.isEmpty()) {
        instructions.addFirst(addedInstructions.removeLast());
      }
      if (awaitsReplies || instructions.isEmpty()) {
        awaitsReplies = false;
        isRacing = false;
        return null;
      }
      instructions.removeFirst().run();
    }
    return releases.remove();
  }
}
