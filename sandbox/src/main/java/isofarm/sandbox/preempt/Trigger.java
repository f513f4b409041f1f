package isofarm.sandbox.preempt;

import isofarm.sandbox.binary.AccessProfile;
import isofarm.sandbox.binary.Binary;
import isofarm.sandbox.binary.Site;
import isofarm.sandbox.time.Nanos;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Counts the hits of an armed preemption, and decides at which one it suspends the thread. */
final class Trigger {
  /** Bounds the cost of a site in a long loop, and leaves an endless one to the spin detector. */
  private static final int MAX_SITE_HIT_COUNT = 10_000;

  private static final class SiteCounts {
    int hitCount;
    int repetitionCount;
    long lastTime;
    boolean isExhausted;
  }

  /** 0 for every node. */
  private final int node;

  private final Set<SiteKind> kinds;
  private final Predicate<Hit> selector;

  /** Null for a selector. */
  final @Nullable String location;

  /** Null unless this is a selector of only the plain accesses that this seed draws. */
  private final @Nullable Long accessSeed;

  /** The site of {@link #location}, if that is in native code. */
  private final CallStack.@Nullable Origin origin;

  private final Map<String, int[]> hitCounts = new HashMap<>();
  private final Map<Object, SiteCounts> siteCounts = new HashMap<>();
  private final Map<Binary, BitSet> racingSites = new HashMap<>();
  private final Set<Object> stacks = new HashSet<>();

  private Trigger(
      int node,
      Set<SiteKind> kinds,
      Predicate<Hit> selector,
      @Nullable String location,
      @Nullable Long accessSeed) {
    this.accessSeed = accessSeed;
    this.node = node;
    this.kinds = kinds;
    this.selector = selector;
    this.location = location;
    origin = location == null ? null : CallStack.parseOrigin(location);
  }

  static Trigger ofSelector(int node, Set<SiteKind> kinds, Predicate<Hit> selector) {
    return new Trigger(node, Set.copyOf(kinds), selector, null, null);
  }

  static Trigger ofDrawnAccesses(int node, long seed, Predicate<Hit> selector) {
    return new Trigger(node, Set.of(SiteKind.SHARED_ACCESS), selector, null, seed);
  }

  /** A later hit serves if another preemption has taken hit number {@code hitCount}. */
  static Trigger ofLocation(int node, String location, int hitCount) {
    return new Trigger(node, Set.of(), hit -> hit.hitCount() >= hitCount, location, null);
  }

  boolean coversNode(int number) {
    return node == 0 || node == number;
  }

  /** Adds the indexes of the sites of {@code type} that this trigger needs to {@code sites}. */
  void addSites(Binary binary, Site.Type type, BitSet sites) {
    if (needsType(type)) {
      if (type == Site.Type.ACCESS) {
        sites.or(getRacingSites(binary));
      } else {
        sites.set(0, binary.listSites(type).length);
      }
    } else if (origin != null && origin.binaryId() == binary.id && hasType(origin.kind(), type)) {
      int index = Arrays.binarySearch(binary.listSites(type), origin.address());
      if (index >= 0) {
        sites.set(index);
      }
    }
  }

  private static boolean hasType(SiteKind kind, Site.Type type) {
    return switch (type) {
      case ATOMIC -> kind == SiteKind.ATOMIC || kind == SiteKind.AFTER_ATOMIC;
      case ENTRY -> kind == SiteKind.ATOMIC;
      case ACCESS -> kind == SiteKind.SHARED_ACCESS;
      case PAUSE -> false;
    };
  }

  /** A site that is added later would lack the hits before that in its counts. */
  private BitSet getRacingSites(Binary binary) {
    return racingSites.computeIfAbsent(
        binary,
        unused -> {
          AccessProfile profile = binary.getAccessProfile();
          return accessSeed == null
              ? profile.getRacingSites()
              : profile.weights.drawSites(profile.getRacingSites(), accessSeed);
        });
  }

  boolean drawsAccesses() {
    return accessSeed != null;
  }

  /** Whether the {@link RaceDetector} learns from the hits of this trigger. */
  boolean samplesAccesses() {
    return kinds.contains(SiteKind.SHARED_ACCESS) && !drawsAccesses();
  }

  /** Whether this is a selector that needs sites of {@code type}. Races depend on the locks. */
  boolean needsType(Site.Type type) {
    return switch (type) {
      case ATOMIC ->
          kinds.contains(SiteKind.ATOMIC)
              || kinds.contains(SiteKind.AFTER_ATOMIC)
              || samplesAccesses();
      case ENTRY -> kinds.contains(SiteKind.ATOMIC);
      case ACCESS -> kinds.contains(SiteKind.SHARED_ACCESS);
      case PAUSE -> false;
    };
  }

  boolean needsKind(SiteKind kind) {
    return kinds.contains(kind) || (origin != null && origin.kind() == kind);
  }

  boolean needsSite(Site site) {
    return !isExhausted(site)
        && (origin == null
            ? needsType(site.type)
                && (site.type != Site.Type.ACCESS || getRacingSites(site.binary).get(site.index))
            : origin.address() == site.address && origin.binaryId() == site.binary.id);
  }

  boolean needsSite(JavaTraps.ActiveSite active) {
    return needsJavaSites()
        && (kinds.contains(active.kind()) || active.site().location().equals(location))
        && !isExhausted(active);
  }

  boolean needsJavaSites() {
    return origin == null && !drawsAccesses();
  }

  private boolean isExhausted(Object site) {
    SiteCounts counts = siteCounts.get(site);
    return counts != null && counts.isExhausted;
  }

  /**
   * Called once for each pass of a site that this trigger needs, after its hits. A selector ignores
   * the site after {@code maxRepetitionCount} passes in quick succession without a new {@code
   * stack}.
   */
  void countPass(Object site, Object stack, int maxRepetitionCount, long time) {
    SiteCounts counts = siteCounts.computeIfAbsent(site, unused -> new SiteCounts());
    boolean isNewLoop = time - counts.lastTime >= Nanos.MILLISECOND;
    counts.lastTime = time;
    counts.repetitionCount =
        location != null || stacks.add(stack) || isNewLoop ? 0 : counts.repetitionCount + 1;
    counts.isExhausted =
        ++counts.hitCount >= MAX_SITE_HIT_COUNT || counts.repetitionCount >= maxRepetitionCount;
  }

  /** Returns the number of this hit, or 0 if it does not concern this trigger. */
  int countHit(String hitLocation, SiteKind kind) {
    return kinds.contains(kind) || hitLocation.equals(location)
        ? ++hitCounts.computeIfAbsent(hitLocation, unused -> new int[1])[0]
        : 0;
  }

  boolean selectsHit(Hit hit) {
    return selector.test(hit);
  }
}
