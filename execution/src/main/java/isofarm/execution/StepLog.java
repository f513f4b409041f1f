package isofarm.execution;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a run in columns, which take a third of the memory of {@link Step} and {@link
 * Request} objects and give the garbage collector far less to trace. A snapshot shares the columns.
 */
final class StepLog {
  private static final Verb[] VERBS = Verb.values();
  private static final int CHUNK_BITS = 10;
  private static final int CHUNK_SIZE = 1 << CHUNK_BITS;

  private final List<Chunk> chunks = new ArrayList<>();
  private int size;

  private static final class Chunk {
    final int[] sessions = new int[CHUNK_SIZE];
    final byte[] verbs = new byte[CHUNK_SIZE];
    final String[] firstArguments = new String[CHUNK_SIZE];
    final String[] secondArguments = new String[CHUNK_SIZE];
    final String[] conditions = new String[CHUNK_SIZE];
    final int[] forms = new int[CHUNK_SIZE];
    final Reply[] replies = new Reply[CHUNK_SIZE];
    final int[] delays = new int[CHUNK_SIZE];
    final boolean[] racedFlags = new boolean[CHUNK_SIZE];

    /** Null for a request. */
    final @Nullable Action[] actions = new Action[CHUNK_SIZE];
  }

  int getSize() {
    return size;
  }

  /** Adds a step whose content {@link #setStep} supplies later. */
  void reserveStep() {
    if (size++ % CHUNK_SIZE == 0) {
      chunks.add(new Chunk());
    }
  }

  void setStep(int index, Step step) {
    Chunk chunk = chunks.get(index >> CHUNK_BITS);
    int offset = index % CHUNK_SIZE;
    chunk.sessions[offset] = step.session();
    if (step.action() instanceof Request request) {
      chunk.verbs[offset] = (byte) request.verb().ordinal();
      chunk.firstArguments[offset] = request.first();
      chunk.secondArguments[offset] = request.second();
      chunk.conditions[offset] = request.condition();
      chunk.forms[offset] = request.form();
    } else {
      chunk.actions[offset] = step.action();
    }
    chunk.replies[offset] = step.reply();
    chunk.delays[offset] = step.delay();
    chunk.racedFlags[offset] = step.raced();
  }

  /**
   * Returns an immutable list of the steps so far. {@code unsetSteps} stands in for those not yet
   * set.
   */
  List<Step> createSnapshot(NavigableMap<Integer, Step> unsetSteps) {
    return new Snapshot(chunks.toArray(new Chunk[0]), size, unsetSteps);
  }

  private static final class Snapshot extends AbstractList<Step> implements RandomAccess {
    private final Chunk[] chunks;
    private final int size;
    private final Map<Integer, Step> unsetSteps;
    private final int firstUnsetIndex;

    Snapshot(Chunk[] chunks, int size, NavigableMap<Integer, Step> unsetSteps) {
      this.chunks = chunks;
      this.size = size;
      this.unsetSteps = unsetSteps;
      firstUnsetIndex = unsetSteps.isEmpty() ? size : unsetSteps.firstKey();
    }

    @Override
    public Step get(int index) {
      Step unset = Objects.checkIndex(index, size) < firstUnsetIndex ? null : unsetSteps.get(index);
      if (unset != null) {
        return unset;
      }
      Chunk chunk = chunks[index >> CHUNK_BITS];
      int offset = index % CHUNK_SIZE;
      Action action = chunk.actions[offset];
      if (action == null) {
        action =
            new Request(
                VERBS[chunk.verbs[offset]],
                chunk.firstArguments[offset],
                chunk.secondArguments[offset],
                chunk.conditions[offset],
                chunk.forms[offset]);
      }
      return new Step(
          chunk.sessions[offset],
          action,
          chunk.replies[offset],
          chunk.delays[offset],
          chunk.racedFlags[offset],
          null);
    }

    @Override
    public int size() {
      return size;
    }
  }
}
