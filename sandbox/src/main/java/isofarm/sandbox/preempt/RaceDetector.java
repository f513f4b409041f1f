package isofarm.sandbox.preempt;

import static isofarm.sandbox.linux.Registers.RSP;

import isofarm.sandbox.binary.AccessProfile;
import isofarm.sandbox.binary.Binary;
import isofarm.sandbox.binary.Site;
import isofarm.sandbox.guest.GuestThread;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the few plain accesses that are worth a preemption, by sampling each a few times. Two sites
 * race if different threads touch one address from them, at least one writes, and they hold no
 * common lock (Savage et al., "Eraser", 1997). On x86-64, that includes the atomic loads and stores
 * of C++, Rust and Go. A false positive costs only time.
 */
final class RaceDetector {
  /**
   * A site is sampled this often between two armings, so that its samples come from many threads.
   */
  private static final int BURST_LENGTH = 2;

  /** The length of a burst under {@link Preemptions#sampleAllAccesses}. */
  private static final int LONG_BURST_LENGTH = 16;

  private static final int MAX_ACCESS_COUNT = 12;
  private static final int MAX_ADDRESS_COUNT = 100_000;

  /** An address this close above the stack pointer is in the thread's stack. */
  private static final long STACK_DISTANCE = 2048;

  /** {@code scope} is the process, or the file of a shared mapping. */
  private record Word(Object scope, long index) {}

  private record Access(Site site, long actorId, List<Word> locks) {}

  /** The sampling of one binary in this instance. */
  static final class Samples {
    final BitSet activeSites;
    private final byte[] counts;
    private long armingCount;

    private Samples(Binary binary) {
      activeSites = binary.getAccessProfile().chooseSampledSites();
      counts = new byte[binary.listSites(Site.Type.ACCESS).length];
    }
  }

  private final Map<Binary, Samples> samplesByBinary = new HashMap<>();
  private final Map<Word, List<Access>> accessesByWord = new HashMap<>();

  private final Preemptions preemptions;

  RaceDetector(Preemptions preemptions) {
    this.preemptions = preemptions;
  }

  Samples getSamples(Binary binary) {
    Samples samples = samplesByBinary.computeIfAbsent(binary, Samples::new);
    if (preemptions.samplesAllAccesses && samples.armingCount != preemptions.armingCount) {
      samples.armingCount = preemptions.armingCount;
      samples.activeSites.set(0, samples.counts.length);
      Arrays.fill(samples.counts, (byte) 0);
    }
    return samples;
  }

  /** Records a sample if one is due, and returns whether the next hit is one too. */
  boolean sampleAccess(GuestThread thread, Actor actor, Site site, long address) {
    Samples samples = getSamples(site.binary);
    if (!samples.activeSites.get(site.index)) {
      return false;
    }
    boolean isPrivate = !recordAccess(thread, actor, site, address);
    int count = ++samples.counts[site.index];
    if (preemptions.samplesAllAccesses) {
      samples.activeSites.set(site.index, count < LONG_BURST_LENGTH);
      return count < LONG_BURST_LENGTH;
    }
    boolean isActive =
        site.binary.getAccessProfile().recordSample(site, isPrivate)
            && count < AccessProfile.SAMPLE_COUNT;
    samples.activeSites.set(site.index, isActive);
    return isActive && count % BURST_LENGTH != 0;
  }

  /** Returns false if no other thread can reach {@code address}. */
  boolean recordAccess(GuestThread thread, Actor actor, Site site, long address) {
    actor.contention = Contention.NONE;
    Word word = findWord(thread, address);
    long stackOffset = address - thread.tracee.registers.getValue(RSP);
    if ((stackOffset >= 0 && stackOffset < STACK_DISTANCE)
        || (word.scope() == thread.process && thread.process.threads.size() == 1)) {
      return false;
    }
    if (accessesByWord.size() >= MAX_ADDRESS_COUNT) {
      accessesByWord.clear();
    }
    List<Word> locks = new ArrayList<>(actor.locks.size());
    actor.locks.forEach(lock -> locks.add(findWord(thread, lock.address())));
    Access access = new Access(site, actor.id, locks);
    List<Access> accesses = accessesByWord.computeIfAbsent(word, unused -> new ArrayList<>(2));
    int siteCount = 0;
    for (Access other : accesses) {
      if (isRace(access, other)) {
        actor.contention =
            actor.racingReadAddress == address ? Contention.RACING_AFTER_READ : Contention.RACING;
        markSite(site);
        markSite(other.site());
      }
      siteCount += other.site() == site ? 1 : 0;
    }
    if (actor.contention != Contention.NONE && !site.isWrite()) {
      actor.racingReadAddress = address;
    }
    // Of two accesses by different threads, one is by another thread than any later access.
    if (siteCount < 2 && !accesses.contains(access)) {
      if (accesses.size() == MAX_ACCESS_COUNT) {
        accesses.remove(0);
      }
      accesses.add(access);
    }
    return true;
  }

  private static boolean isRace(Access first, Access second) {
    return first.actorId() != second.actorId()
        && (first.site().isWrite() || second.site().isWrite())
        && Collections.disjoint(first.locks(), second.locks());
  }

  private static void markSite(Site site) {
    if (site.type == Site.Type.ACCESS) {
      site.binary.getAccessProfile().addRacingSite(site);
    }
  }

  private static Word findWord(GuestThread thread, long address) {
    Optional<Map.Entry<String, Long>> shared = thread.process.findSharedLocation(address);
    return shared.isPresent()
        ? new Word(shared.get().getKey(), shared.get().getValue() / Integer.BYTES)
        : new Word(thread.process, address / Integer.BYTES);
  }
}
