package isofarm.sandbox.preempt;

import static isofarm.sandbox.linux.Registers.RIP;

import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.jvm.AgentHost;
import isofarm.sandbox.jvm.InstrumentedClass;
import isofarm.sandbox.jvm.JavaSite;
import isofarm.sandbox.spin.Breakpoints;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Arms the sites of Java classes, and turns the stops at their watchpoint into hits. */
final class JavaTraps {
  /**
   * A selector ignores a site after this many hits. A site has no call stack to tell them apart.
   */
  private static final int MAX_REPETITION_COUNT = 16;

  private static final int MAX_ACCESS_REPETITION_COUNT = 6;

  /** A site whose kind is known. */
  record ActiveSite(JavaSite site, SiteKind kind) {}

  private final SharedPage page;
  private final Preemptions preemptions;
  private final Locations locations;
  private final Set<GuestProcess> processes = new HashSet<>();
  private final Set<String> plainFields = new HashSet<>();
  private final Set<String> assignedFields = new HashSet<>();
  private final Map<String, SiteKind> kindsByMember = new HashMap<>();

  /** The sites whose member no loaded class shows to be volatile, synchronized or mutable. */
  private final Map<String, List<JavaSite>> inactiveSitesByMember = new HashMap<>();

  private final Map<Integer, List<ActiveSite>> sitesBySlot = new HashMap<>();
  private final Map<String, ActiveSite> sitesByLocation = new HashMap<>();
  private final Map<SiteKind, List<ActiveSite>> disarmedSites = new EnumMap<>(SiteKind.class);
  private long armingVersion = -1;

  JavaTraps(SharedPage page, Preemptions preemptions, Locations locations) {
    this.page = page;
    this.preemptions = preemptions;
    this.locations = locations;
  }

  /** Called when {@code thread} has reached a scheduling point. */
  void answerAgent(GuestThread thread) {
    InstrumentedClass loaded = AgentHost.answerRequest(page, thread);
    if (loaded == null) {
      return;
    }
    if (processes.add(thread.process)) {
      processes.removeIf(process -> process.threads.isEmpty());
    }
    if (!locations.addClass(loaded.name, loaded.checksum)) {
      return;
    }
    loaded.synchronizingMembers.forEach(member -> addMember(member, SiteKind.ATOMIC));
    plainFields.addAll(loaded.plainFields);
    assignedFields.addAll(loaded.assignedFields);
    Stream.concat(loaded.plainFields.stream(), loaded.assignedFields.stream())
        .filter(field -> plainFields.contains(field) && assignedFields.contains(field))
        .forEach(field -> addMember(field, SiteKind.SHARED_ACCESS));
    for (JavaSite site : loaded.sites) {
      SiteKind kind =
          switch (site.type()) {
            case LOCK, UNLOCK, SYNCHRONIZATION -> SiteKind.ATOMIC;
            case ACCESS -> SiteKind.SHARED_ACCESS;
            case MEMBER -> kindsByMember.get(site.member());
          };
      if (kind == null) {
        inactiveSitesByMember.computeIfAbsent(site.member(), unused -> new ArrayList<>()).add(site);
      } else {
        activateSite(site, kind);
      }
    }
  }

  private void addMember(String member, SiteKind kind) {
    kindsByMember.merge(member, kind, (old, added) -> old == SiteKind.ATOMIC ? old : added);
    List<JavaSite> sites = inactiveSitesByMember.remove(member);
    if (sites != null) {
      sites.forEach(site -> activateSite(site, kind));
    }
  }

  private void activateSite(JavaSite site, SiteKind kind) {
    ActiveSite active = new ActiveSite(site, kind);
    sitesBySlot
        .computeIfAbsent(SharedPage.getSiteSlot(site.id()), unused -> new ArrayList<>(1))
        .add(active);
    sitesByLocation.put(site.location(), active);
    getDisarmedSites(kind).add(active);
    armingVersion = -1;
  }

  private List<ActiveSite> getDisarmedSites(SiteKind kind) {
    return disarmedSites.computeIfAbsent(kind, unused -> new ArrayList<>());
  }

  /** A watchpoint makes every stop of its thread slower, so it exists only while it is needed. */
  void prepareThread(GuestThread thread) {
    if (!processes.contains(thread.process)) {
      return;
    }
    boolean isWatched = preemptions.hasTrigger(thread, Trigger::needsJavaSites);
    Breakpoints.setWatchpoint(thread, isWatched ? SharedPage.WATCHED_SITE_WORD_ADDRESS : 0);
    page.takeSiteId();
    if (locations.recordsCallers) {
      page.requestCallers();
    }
    if (isWatched && armingVersion != preemptions.armingVersion) {
      armingVersion = preemptions.armingVersion;
      preemptions.armedEntries.forEach(entry -> armSites(entry.trigger));
    }
  }

  private void armSites(Trigger trigger) {
    ActiveSite located = sitesByLocation.get(trigger.location);
    if (located != null) {
      page.setSiteArmed(located.site().id(), true);
    }
    for (SiteKind kind : SiteKind.values()) {
      if (trigger.needsKind(kind)) {
        getDisarmedSites(kind).forEach(active -> page.setSiteArmed(active.site().id(), true));
        getDisarmedSites(kind).clear();
      }
    }
  }

  /** Called at a SIGTRAP that no site of native code has caused, with loaded registers. */
  SiteTraps.Outcome handleTrap(GuestThread thread, Function<GuestThread, Actor> findActor) {
    long address = thread.tracee.registers.getValue(RIP);
    GuestProcess process = thread.process;
    int id =
        thread.watchedAddress == 0
                || process.patchedInstructions.containsKey(address - 1)
                || process.breakpoints.containsKey(address - 1)
                || process.hardwareBreakpoints.contains(address)
            ? 0
            : page.takeSiteId();
    if (id == 0) {
      return SiteTraps.Outcome.UNRELATED;
    }
    List<ActiveSite> sites = sitesBySlot.getOrDefault(SharedPage.getSiteSlot(id), List.of());
    boolean isSuspended = false;
    if (locations.recordsCallers) {
      locations.currentCallers = AgentHost.takeCallers(page, thread);
    }
    for (ActiveSite active : sites) {
      if (active.site().id() == id && !isSuspended) {
        isSuspended = passSite(thread, findActor.apply(thread), active);
      }
    }
    locations.currentCallers = List.of();
    if (sites.stream().noneMatch(this::isNeeded)) {
      page.setSiteArmed(id, false);
      sites.forEach(active -> getDisarmedSites(active.kind()).add(active));
    }
    return isSuspended ? SiteTraps.Outcome.SUSPENDED : SiteTraps.Outcome.CONTINUED;
  }

  /** All nodes share the table. */
  private boolean isNeeded(ActiveSite active) {
    return preemptions.armedEntries.stream().anyMatch(entry -> entry.trigger.needsSite(active));
  }

  private boolean passSite(GuestThread thread, Actor actor, ActiveSite active) {
    JavaSite site = active.site();
    boolean isSuspended =
        preemptions.offerHit(
            thread, actor, site.location(), active.kind(), trigger -> trigger.needsSite(active));
    preemptions.countPass(
        thread,
        trigger -> trigger.needsSite(active),
        active,
        locations.recordsCallers ? List.of(active, locations.currentCallers) : active,
        active.kind() == SiteKind.ATOMIC ? MAX_REPETITION_COUNT : MAX_ACCESS_REPETITION_COUNT);
    if (site.type() == JavaSite.Type.LOCK || site.type() == JavaSite.Type.UNLOCK) {
      actor.recordLockCall(site.type() == JavaSite.Type.LOCK);
    }
    return isSuspended;
  }
}
