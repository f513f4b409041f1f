package isofarm.search.workload;

import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.PromisedModels;
import isofarm.config.SettingReader;
import isofarm.history.step.Request;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.search.swarm.Parameter;
import java.util.ArrayList;
import java.util.List;

/** Chooses each transaction's isolation level, and whether it is declared read-only. */
public final class TransactionModes {
  /** The name under which {@code disabled_features} keeps every transaction at one level. */
  public static final String MIXED_LEVELS = "mixed-levels";

  private final TransactionMode defaultMode;
  private final boolean mixesWrites;

  /** The levels below the campaign's that the target has not refused. */
  private final List<TransactionMode> weakerModes = new ArrayList<>();

  public TransactionModes(Campaign campaign) {
    defaultMode = new TransactionMode(campaign.isolation().toString(), false, null);
    mixesWrites =
        campaign.isolation() != IsolationLevel.SERIALIZABLE
            || !PromisedModels.ignoresConcurrentDeletes(campaign.target());
    if (campaign.search().disabledFeatures().contains(MIXED_LEVELS)) {
      return;
    }
    for (IsolationLevel level : PromisedModels.listMixableLevels(campaign.target())) {
      if (level.compareTo(campaign.isolation()) < 0) {
        ConsistencyModel promised =
            PromisedModels.getPromisedModel(campaign.target(), level, SettingReader.DECLARED);
        weakerModes.add(
            new TransactionMode(
                level.toString(),
                false,
                campaign.model().implies(promised) ? promised : ConsistencyModel.READ_COMMITTED));
      }
    }
  }

  Request getDefaultBegin() {
    return defaultMode.toRequest();
  }

  Request getWeakestBegin() {
    return (hasWeakerLevel() ? weakerModes.get(0) : defaultMode).toRequest();
  }

  public boolean hasWeakerLevel() {
    return !weakerModes.isEmpty();
  }

  /** Stops using the level of {@code begin}, which the target answered with {@code -ERR}. */
  public void acceptRefusal(Request begin) {
    weakerModes.removeIf(mode -> mode.level().equals(begin.first()));
  }

  /** Replaces the BEGIN of {@code program}, which must be one complete transaction. */
  void assignMode(RoundContext round, Program program, boolean isWeaker) {
    TransactionMode mode = defaultMode;
    if (isWeaker && hasWeakerLevel()) {
      mode = round.random.drawElement(weakerModes);
      // Many shims append by a read and a write, which read committed does not make atomic.
      if (mode.ownModel() == ConsistencyModel.READ_COMMITTED
          && program.hasVerb(verb -> verb == Verb.APPEND || (verb.isWrite() && !mixesWrites))) {
        mode = defaultMode;
      }
    }
    if (round.drawChance(Parameter.DECLARED_READ_ONLY)
        && !program.hasVerb(verb -> verb.isWrite() || verb == Verb.GETFORUPDATE)) {
      mode = mode.withReadOnly(true);
    }
    if (!mode.equals(defaultMode)) {
      Statement begin = program.statements().get(0);
      program
          .statements()
          .set(
              0,
              new Statement(
                  mode.toRequest().withForm(begin.request().form()),
                  null,
                  begin.rank(),
                  begin.sleepSteps()));
    }
  }
}
