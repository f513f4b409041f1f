package isofarm.search.plan;

import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.search.workload.AuxiliaryPrograms;
import isofarm.search.workload.KeyGroup;
import isofarm.search.workload.Program;
import isofarm.search.workload.RoundContext;
import isofarm.search.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Chooses each round's keys. A final read follows a round unless a later round takes them over. */
final class KeyGroupPool {
  private static final int RETIRED_GROUP_LIMIT = 64;
  private static final int ROUNDS_PER_FINAL_READ = 3;

  private final Workload workload;
  private final SeededRandom random;
  private final Consumer<Program> finalReadConsumer;
  private final List<KeyGroup> retiredGroups = new ArrayList<>();

  /** The finished rounds whose keys have had no final read. */
  private final List<RoundContext> unreadRounds = new ArrayList<>();

  private @Nullable KeyGroup hotGroup;

  KeyGroupPool(Workload workload, Consumer<Program> finalReadConsumer) {
    this.workload = workload;
    this.finalReadConsumer = finalReadConsumer;
    random = workload.getRandom();
  }

  void addFinishedRound(RoundContext round) {
    unreadRounds.add(round);
  }

  /** Stops reusing the groups so far. A read of a deleted key proves less than one of a new key. */
  void discardGroups() {
    retiredGroups.clear();
    hotGroup = null;
  }

  KeyGroup selectHotGroup(Settings settings) {
    KeyGroup group =
        hotGroup != null && hotGroup.isReusable()
            ? hotGroup
            : workload.createKeyGroup(settings, true);
    unreadRounds.removeIf(round -> round.getGroup() == group);
    hotGroup = group;
    return group;
  }

  KeyGroup selectGroup(Settings settings) {

    int reuse = settings.needsOwnKeys() ? 0 : settings.getValue(Parameter.KEY_REUSE);
    int lastIndex = unreadRounds.size() - 1;
    if (reuse == 1 && lastIndex >= 0 && unreadRounds.get(lastIndex).getGroup().isReusable()) {
      return unreadRounds.remove(lastIndex).getGroup();
    }
    if (unreadRounds.size() >= ROUNDS_PER_FINAL_READ) {
      retireUnreadRounds();
    }
    return reuse == 2 && !retiredGroups.isEmpty()
        ? retiredGroups.remove(random.drawIndex(retiredGroups.size()))
        : workload.createKeyGroup(settings, false);
  }

  void retireUnreadRounds() {
    Optional.ofNullable(AuxiliaryPrograms.createFinalRead(unreadRounds))
        .ifPresent(finalReadConsumer);
    for (RoundContext round : unreadRounds) {
      if (round.getGroup().isReusable()) {
        if (retiredGroups.size() == RETIRED_GROUP_LIMIT) {
          retiredGroups.remove(random.drawIndex(RETIRED_GROUP_LIMIT));
        }
        retiredGroups.add(round.getGroup());
      }
    }
    unreadRounds.clear();
  }
}
