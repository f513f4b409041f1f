package isofarm.search.preempt;

import isofarm.execution.Release;
import isofarm.history.step.Action;
import isofarm.search.dispatch.ProgramRunner;
import isofarm.search.dispatch.ProgramRunner.Cursor;
import isofarm.search.preempt.Segment.Kind;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.workload.Program;
import isofarm.search.workload.ScenarioPrograms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a race: a preload, two conflicting transactions and a final read, on new keys. A
 * thread is suspended in the first transaction, or else in the second, or in background work. Each
 * suspension has other segments inside it, of which one can be suspended in turn.
 */
final class Scenario {
  private static final int MAX_PREEMPTION_COUNT = 3;

  private final ScenarioPrograms programs;
  private final ProgramRunner runner;
  private final Stimuli stimuli;
  private final SeededRandom random;
  private final boolean hasBackgroundWork;
  private final boolean suspendsBackground;
  private final boolean hasCheapStimulus;

  /** The segments that have yet to end, in order. */
  private final List<Segment> segments = new ArrayList<>();

  private final Cursor first;
  private final Cursor second;
  private int preemptionCount;

  Scenario(
      ScenarioPrograms programs,
      ProgramRunner runner,
      Stimuli stimuli,
      boolean hasBackgroundWork,
      boolean isStoreEmpty,
      SeededRandom random) {
    this.programs = programs;
    this.runner = runner;
    this.stimuli = stimuli;
    this.hasBackgroundWork = hasBackgroundWork;
    this.random = random;
    suspendsBackground = random.drawChance(hasBackgroundWork ? 55 : 12);
    if (!isStoreEmpty) {
      addPreparation();
    }
    // Without fillers before it, a sleep costs little.
    hasCheapStimulus = !suspendsBackground && random.drawChance(35);
    List<Program> pair =
        (hasCheapStimulus || hasBackgroundWork) && random.drawChance(40)
            ? programs.createReaderAndWriter()
            : programs.createPair(isStoreEmpty);
    first = runner.createCursor(pair.get(0));
    second = runner.createCursor(pair.get(1));
    if (suspendsBackground && hasBackgroundWork && random.drawChance(18)) {
      // Timeouts and retention limits need no preemption, but a conflict that spans them.
      segments.add(drawPrefix(first));
      segments.add(random.drawChance(75) ? createRest(second) : drawPrefix(second));
      segments.add(stimuli.drawLongSleep());
      if (random.drawChance(40)) {
        segments.add(createProgram(programs.createWriter()));
      }
    } else if (suspendsBackground) {
      if (random.drawChance(40)) {
        segments.add(drawPrefix(first));
      }
      if (random.drawChance(40)) {
        segments.add(random.drawChance(70) ? createRest(second) : drawPrefix(second));
      }
      if (hasBackgroundWork && programs.hasTasks() && random.drawChance(35)) {
        // Otherwise no task is ever suspended while it finds nothing to do.
        segments.add(stimuli.createTasks(programs));
      }
      segments.add(
          (hasBackgroundWork ? stimuli.drawStimulus(programs) : stimuli.drawSleep()).asArmed());
    } else {
      if (random.drawChance(15)) {
        // The rest of the first transaction then meets a conflict: it waits, aborts or reads
        // history.
        segments.add(drawPrefix(first));
        segments.add(random.drawChance(50) ? createRest(second) : drawPrefix(second));
      } else if (random.drawChance(25)) {
        segments.add(drawPrefix(second));
      }
      segments.add(createRest(first).asArmed());
    }
    // If the first transaction has blocked, this ends the holder of its lock, and wakes it.
    segments.add(createCompletion(List.of(first, second)).withArming(!suspendsBackground));
    addFinalRead();
  }

  /** Gives the keys older versions, moves them to the disk, and caches them; each only at times. */
  private void addPreparation() {
    addSerially(createProgram(programs.createPreload()));
    boolean deletes = programs.hasDeletes() && random.drawChance(suspendsBackground ? 75 : 25);
    if (hasBackgroundWork && random.drawChance(programs.hasTasks() || deletes ? 40 : 15)) {
      addSerially(stimuli.drawBriefStimulus(programs));
    }
    if (deletes) {
      addSerially(createProgram(programs.createDeletion()));
    } else if (random.drawChance(suspendsBackground ? 30 : 10)) {
      addSerially(createProgram(programs.createWriter()));
    }
    if (random.drawChance(15)) {
      addSerially(createProgram(programs.createObserver()));
    }
  }

  /** Damage can show only after further commits, background work or a recovery. */
  private void addFinalRead() {
    if (random.drawChance(suspendsBackground ? 25 : 5)) {
      addSerially(createProgram(programs.createWriter()));
    }
    if (hasBackgroundWork && random.drawChance(programs.hasTasks() ? 40 : 15)) {
      addSerially(stimuli.drawBriefStimulus(programs));
    }
    if (random.drawChance(suspendsBackground ? 40 : 8)) {
      addSerially(stimuli.drawFinalSleep());
    }
    List<Segment> restart = stimuli.drawRestart(suspendsBackground || hasBackgroundWork);
    segments.addAll(restart);
    boolean canLoseAllCommits =
        suspendsBackground || hasBackgroundWork || hasCheapStimulus || !restart.isEmpty();
    addSerially(createProgram(programs.createFinalRead(canLoseAllCommits)));
  }

  private void addSerially(Segment segment) {
    segments.add(segment);
    segments.add(createCompletion(List.of()));
  }

  boolean isFinished() {
    return segments.isEmpty();
  }

  int getPreemptionCount() {
    return preemptionCount;
  }

  /** Returns the segment of the latest release. */
  Segment getSegment() {
    return segments.get(0);
  }

  /** Returns null if the scenario is finished, or has to wait for a reply. */
  @Nullable Release chooseRelease() {
    for (; !isFinished(); segments.remove(0)) {
      Release release = getSegment().steps().get();
      if (release != null
          || (getSegment().kind() == Kind.COMPLETION && !runner.listOpenCursors().isEmpty())) {
        return release;
      }
    }
    return null;
  }

  /** Replaces the current segment by a suspension, and returns the id of its preemption. */
  int addSuspension() {
    Segment current = segments.remove(0);
    boolean isInCompletion = current.kind() == Kind.COMPLETION;
    if (isInCompletion) {
      segments.add(0, current);
    }
    segments.replaceAll(each -> each.withArming(each.isArmed() && each.kind() != Kind.COMPLETION));
    int id = ++preemptionCount;
    int outerIndex = segments.stream().map(Segment::kind).toList().indexOf(Kind.RESUMPTION);
    List<Segment> inner =
        outerIndex < 0 ? drawConflict(isInCompletion) : drawNestedConflict(outerIndex);
    inner.add(Segment.ofActions(Kind.RESUMPTION, List.of(new Action.ResumeThread(id))));
    segments.addAll(0, inner);
    return id;
  }

  /** Returns the segments that run while the only thread is suspended. */
  private List<Segment> drawConflict(boolean isInCompletion) {
    List<Segment> inner = new ArrayList<>();
    if (random.drawChance(suspendsBackground ? 45 : 8)) {
      inner.add(createProgram(programs.createObserver()));
    }
    Segment stimulus =
        hasBackgroundWork && random.drawChance(suspendsBackground ? 40 : 90)
            ? stimuli.drawBriefStimulus(programs)
            : hasCheapStimulus ? stimuli.drawCheapStimulus(programs) : null;
    Cursor other =
        isInCompletion || (!suspendsBackground && second.countRemainingStatements() == 0)
            ? runner.createCursor(programs.createWriter())
            : second;
    // An open transaction keeps most background work from discarding anything.
    Segment partner =
        random.drawChance(stimulus != null ? 90 : isInCompletion ? 40 : 60)
            ? createRest(other)
            : drawPrefix(other);
    if (random.drawChance(suspendsBackground ? 75 : 92)) {
      inner.add(partner);
    }
    if (suspendsBackground && random.drawChance(60)) {
      inner.add(random.drawChance(65) ? createRest(first) : drawPrefix(first));
    }
    if (random.drawChance(stimulus != null || suspendsBackground ? 60 : 10)) {
      inner.add(createProgram(programs.createWriter()));
    }
    if (stimulus != null) {
      inner.add(stimulus);
    }
    if (inner.isEmpty() || random.drawChance(40)) {
      inner.add(drawObserver());
    }
    if (random.drawChance(20)) {
      random.shuffleElements(inner);
    }
    // A nested preemption before a stimulus would mostly resume the thread before it too.
    if (random.drawChance(stimulus == null ? 70 : 25)) {
      Segment preferred = stimulus == null ? partner : stimulus;
      int index =
          inner.contains(preferred) && random.drawChance(50)
              ? inner.indexOf(preferred)
              : random.drawIndex(inner.size());
      inner.set(index, inner.get(index).asArmed());
    }
    inner.addAll(stimuli.drawRestart(suspendsBackground));
    return inner;
  }

  /**
   * Mostly lets the outer thread continue during the inner suspension, since the reverse order is
   * that of one preemption with a lock in its way. {@code outerIndex} is that of its resumption.
   */
  private List<Segment> drawNestedConflict(int outerIndex) {
    List<Segment> inner = new ArrayList<>();
    if (random.drawChance(suspendsBackground ? 60 : 20)) {
      inner.add(createProgram(programs.createWriter()));
    }
    if (random.drawChance(85)) {
      Segment resumption = segments.remove(outerIndex);
      boolean isArmed = preemptionCount < MAX_PREEMPTION_COUNT && random.drawChance(15);
      inner.add(isArmed ? resumption.asArmed() : resumption);
      if (random.drawChance(50)) {
        inner.add(createRest(first));
      }
    }
    if (inner.isEmpty() || random.drawChance(30)) {
      inner.add(drawObserver());
    }
    return inner;
  }

  /** Reads that follow the resumption can show that a snapshot has changed. */
  private Segment drawObserver() {
    Cursor observer = runner.createCursor(programs.createObserver());
    return random.drawChance(60) ? createRest(observer) : drawPrefix(observer);
  }

  private Segment createProgram(Program program) {
    return createRest(runner.createCursor(program));
  }

  private static Segment createRest(Cursor cursor) {
    return new Segment(Kind.STATEMENTS, cursor::releaseStatement);
  }

  /** Leaves the transaction open, often right before its commit. */
  private Segment drawPrefix(Cursor cursor) {
    int remainingCount =
        random.drawChance(50)
            ? 1
            : random.drawInteger(1, Math.max(1, cursor.countRemainingStatements() - 1));
    return new Segment(
        Kind.STATEMENTS,
        () ->
            cursor.countRemainingStatements() > remainingCount ? cursor.releaseStatement() : null);
  }

  /** Finishes the open programs and {@code pending}, in random order or with the commits last. */
  private Segment createCompletion(List<Cursor> pending) {
    boolean defersCommits = random.drawChance(50);
    return new Segment(
        Kind.COMPLETION,
        () -> {
          List<Cursor> cursors = new ArrayList<>(runner.listOpenCursors());
          cursors.addAll(pending);
          random.shuffleElements(cursors);
          cursors.sort(
              Comparator.comparing(each -> defersCommits && each.countRemainingStatements() == 1));
          return cursors.stream()
              .map(Cursor::releaseStatement)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
        });
  }
}
