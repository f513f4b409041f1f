package isofarm.checker.exact;

import static isofarm.checker.graph.PrecedenceSolver.createArc;
import static java.util.Objects.requireNonNull;

import isofarm.checker.graph.PrecedenceSolver;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one key in the current order of a {@link PrecedenceSolver}. A test that fails
 * adds arcs to a clause, and every order in which it succeeds has one of them.
 */
final class KeyOrder {
  /** The net effect of one transaction on the key. */
  static final class Version {
    final KeyOrder key;
    final int transaction;
    final int commit;

    /** The written or appended text, or null for a delete. */
    @Nullable String text;

    boolean isAppend = true;

    /** Whether the write may have had no effect in any order. */
    boolean isOptional;

    /** If it is optional, the arc that says that it had its effect. */
    private long effectArc;

    /** The event at which a delete looks for its row. A later insert survives it. */
    int lookup;

    private int index;

    Version(KeyOrder key, int transaction, int commit) {
      this.key = key;
      this.transaction = transaction;
      this.commit = commit;
      lookup = commit;
    }
  }

  /**
   * A required state of the key.
   *
   * @param length how many characters of {@code text} the row has
   * @param mayBeAbsent whether a missing row matches too, as for the empty base of an append
   */
  record State(@Nullable String text, int length, boolean mayBeAbsent) {
    static final State ABSENT = new State(null, 0, true);
    static final State PRESENT = new State(null, 0, false);

    boolean isAnyRow() {
      return text == null && !mayBeAbsent;
    }

    /** Returns the state before {@code source}, or null if that version leaves this one anyway. */
    @Nullable State removeAppend(Version source) {
      if (!source.isAppend || source.text == null || text == null) {
        return null;
      }
      int baseLength = length - source.text.length();
      return new State(text, baseLength, baseLength == 0);
    }

    boolean mayEndWith(Version version) {
      if (version.text == null || text == null) {
        return version.text == null ? mayBeAbsent() : isAnyRow();
      }
      int offset = length - version.text.length();
      return (offset == 0 || version.isAppend) && text.startsWith(version.text, offset);
    }
  }

  /** {@code version} is the latest before {@code event}, at which {@code state} is required. */
  private record Link(State state, int event, @Nullable Version version) {}

  /**
   * Repeats {@link #hasState}. Few repairs concern one key, so the version that last gave the state
   * mostly still does, which two comparisons of positions show.
   */
  private final class StateTest implements Predicate<LongCollection> {
    private final State state;
    private final int event;

    /** A version that leaves {@link #state} in every order, if one is known. */
    private @Nullable Version source;

    StateTest(State state, int event) {
      this.state = state;
      this.event = event;
      rememberSource(versions.isEmpty() ? null : versions.get(versions.size() - 1));
    }

    private void rememberSource(@Nullable Version version) {
      if (version != null
          && !version.isOptional
          && !version.isAppend
          && version.lookup == version.commit
          && state.mayEndWith(version)) {
        source = version;
      }
    }

    @Override
    public boolean test(LongCollection clause) {
      if (source != null
          && solver.precedes(source.commit, event)
          && (source.index + 1 == versions.size()
              || !solver.precedes(versions.get(source.index + 1).commit, event))) {
        return true;
      }
      Version latest = findLatestVersion(event);
      rememberSource(latest);
      return traceState(createLink(state, event, latest), new ArrayList<>(), clause);
    }
  }

  private final PrecedenceSolver solver;
  private final List<Version> versions = new ArrayList<>();

  /** Null until a test of this key fails, which for most keys never happens. */
  private @Nullable Map<@Nullable String, List<Version>> versionsByText;

  private final IntSet appendLengths = new IntOpenHashSet(0);

  KeyOrder(PrecedenceSolver solver) {
    this.solver = solver;
  }

  /** Adds {@code version}, whose commit must not precede that of an earlier one. */
  void addVersion(Version version) {
    version.index = versions.size();
    versions.add(version);
    version.effectArc = version.isOptional ? solver.createVariable() : 0;
    versionsByText = null;
    if (version.isAppend && version.text != null) {
      appendLengths.add(version.text.length());
    }
  }

  /** Moves {@code version} to the index of its commit. Returns whether it moved. */
  boolean reorderVersion(Version version) {
    int previousIndex = version.index;
    for (int direction = -1; direction <= 1; direction += 2) {
      for (int next = version.index + direction;
          next >= 0
              && next < versions.size()
              && direction
                      * solver.measureViolation(
                          createArc(version.commit, versions.get(next).commit))
                  > 0;
          next += direction) {
        versions.get(next).index = version.index;
        Collections.swap(versions, next, version.index);
        version.index = next;
      }
    }
    return version.index != previousIndex;
  }

  /** Returns the latest version whose commit precedes {@code event}. */
  @Nullable Version findLatestVersion(int event) {
    int index =
        Collections.binarySearch(
            versions, null, (version, unused) -> solver.precedes(version.commit, event) ? -1 : 1);
    return index == -1 ? null : versions.get(~index - 1);
  }

  @Nullable Version getPreviousVersion(Version version) {
    solver.addSteps(1);
    return version.index == 0 ? null : versions.get(version.index - 1);
  }

  private List<Version> listVersionsWithText(@Nullable String text) {
    if (versionsByText == null) {
      versionsByText = new HashMap<>();
      for (Version version : versions) {
        versionsByText.computeIfAbsent(version.text, unused -> new ArrayList<>(1)).add(version);
      }
    }
    return versionsByText.getOrDefault(text, List.of());
  }

  /** Returns the versions that may be the last one of {@code state}. */
  List<Version> listSources(State state) {
    List<Version> sources = new ArrayList<>(state.isAnyRow() ? versions : List.of());
    if (state.mayBeAbsent()) {
      sources.addAll(listVersionsWithText(null));
    }
    if (state.text != null) {
      IntSet lengths = new IntOpenHashSet(appendLengths);
      lengths.add(state.length);
      lengths.removeIf((int length) -> length > state.length);
      for (int length : lengths) {
        sources.addAll(
            listVersionsWithText(state.text.substring(state.length - length, state.length)));
      }
      sources.removeIf(source -> !state.mayEndWith(source));
    }
    solver.addSteps(1 + sources.size());
    return sources;
  }

  /** Returns {@link #hasState} as a test that is fast when it is repeated. */
  Predicate<LongCollection> createStateTest(State state, int event) {
    return new StateTest(state, event);
  }

  /** Tests that the key has {@code state} just before {@code event}. */
  boolean hasState(State state, int event, LongCollection clause) {
    return traceState(
        createLink(state, event, findLatestVersion(event)), new ArrayList<>(), clause);
  }

  /**
   * Tests that the commit of {@code source}, with which {@code state} may end, leaves that state.
   * Adds the versions that the state shows to {@code observed}. Also on success, {@code clause}
   * gains the arcs that would replace one of them.
   */
  boolean leavesState(Version source, State state, List<Version> observed, LongCollection clause) {
    observed.add(source);
    State base = state.removeAppend(source);
    List<Link> links = new ArrayList<>();
    if (base != null
        && !traceState(
            createLink(base, source.commit, getPreviousVersion(source)), links, clause)) {
      return false;
    }
    for (Link link : links) {
      if (!link.state.mayBeAbsent) {
        observed.add(requireNonNull(link.version));
        addAlternatives(link, clause);
      }
    }
    return true;
  }

  /** Follows the appends from {@code last} back to their base, and adds each to {@code links}. */
  private boolean traceState(Link last, List<Link> links, LongCollection clause) {
    Link link = last;
    links.add(link);
    while (link.version != null && link.state.mayEndWith(link.version)) {
      State base = link.state.removeAppend(link.version);
      if (base == null) {
        return true;
      }
      link = createLink(base, link.version.commit, getPreviousVersion(link.version));
      links.add(link);
    }
    if (link.version == null && link.state.mayBeAbsent()) {
      return true;
    }
    links.forEach(each -> addAlternatives(each, clause));
    return false;
  }

  /** Skips the versions from {@code latest} down that had no effect. */
  private Link createLink(State state, int event, @Nullable Version latest) {
    Version version = latest;
    while (version != null && (!hasEffect(version) || missesInsert(version))) {
      version = getPreviousVersion(version);
    }
    return new Link(state, event, version);
  }

  boolean hasEffect(Version version) {
    return !version.isOptional || solver.measureViolation(version.effectArc) < 0;
  }

  /** Adds the arc that inverts {@link #hasEffect}, if {@code version} is optional. */
  void addInvertedEffect(Version version, LongCollection clause) {
    if (version.isOptional) {
      clause.add(
          hasEffect(version) ? PrecedenceSolver.reverseArc(version.effectArc) : version.effectArc);
    }
  }

  private boolean missesInsert(Version delete) {
    for (Version other = getPreviousVersion(delete);
        other != null && solver.precedes(delete.lookup, other.commit);
        other = getPreviousVersion(other)) {
      if (other.text != null && !other.isOptional) {
        return true;
      }
    }
    return false;
  }

  /** Adds one violated arc for each other source that could give the state of {@code link}. */
  private void addAlternatives(Link link, LongCollection clause) {
    Version found = link.version;
    boolean hasEarlierSource = link.state.mayBeAbsent();
    for (Version source : listSources(link.state)) {
      if (solver.precedes(link.event, source.commit)) {
        clause.add(createArc(source.commit, link.event));
        continue;
      }
      hasEarlierSource |= found != null && source.index < found.index;
      if (found != null
          && found.commit != source.commit
          && solver.precedes(source.lookup, found.lookup)) {
        clause.add(createArc(found.lookup, source.lookup));
      } else if (!hasEffect(source)) {
        addInvertedEffect(source, clause);
      }
    }
    if (found != null && hasEarlierSource) {
      clause.add(createArc(link.event, found.commit));
      addInvertedEffect(found, clause);
    }
  }
}
