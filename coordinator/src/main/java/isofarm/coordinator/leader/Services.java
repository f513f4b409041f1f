package isofarm.coordinator.leader;

import isofarm.api.CoordinatorClient;
import isofarm.coordinator.setup.ClusterConfig;

/** The services of one replica. */
public record Services(
    ReplicatedState state,
    DecodeBudget decodeBudget,
    ArchiveStore archives,
    ScheduleStore schedules,
    FindingIntake findings,
    OfferAdmission offers,
    ResultIntake results,
    SearchSteering steering,
    Heartbeats heartbeats,
    ClockConsensus clocks,
    TaskDispatcher dispatcher,
    Administration administration,
    ReplicaMonitor monitor,
    CoordinatorClient peerClient) {

  /**
   * Connects the services.
   *
   * @param peerClient reaches the other replicas with a token that permits reads and group edits
   */
  public static Services createServices(
      ReplicatedState state, ClusterConfig config, CoordinatorClient peerClient) {
    DecodeBudget decodeBudget = new DecodeBudget(Runtime.getRuntime().maxMemory() / 2);
    ArchiveStore archives = new ArchiveStore(state);
    ScheduleStore schedules = new ScheduleStore(state, archives, decodeBudget);
    SearchSteering steering = new SearchSteering(state);
    OfferAdmission offers = new OfferAdmission(state, steering);
    FindingIntake findings = new FindingIntake(state, archives, schedules, offers, decodeBudget);
    ResultIntake results = new ResultIntake(state, schedules, findings);

    Heartbeats heartbeats = new Heartbeats(state);
    return new Services(
        state,
        decodeBudget,
        archives,
        schedules,
        findings,
        offers,
        results,
        steering,
        heartbeats,
        new ClockConsensus(state.getClock()),
        new TaskDispatcher(state, results, steering, heartbeats),
        new Administration(state, archives, config),
        new ReplicaMonitor(state, peerClient),
        peerClient);
  }
}
