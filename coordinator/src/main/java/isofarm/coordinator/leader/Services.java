package isofarm.coordinator.leader;

import isofarm.api.CoordinatorClient;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.state.StateView;

/** The services of one replica. */
public record Services(
    ReplicatedState state,
    ScheduleStore schedules,
    FindingIntake findings,
    OfferAdmission offers,
    TrialQueue trials,
    SearchSteering steering,
    HeartbeatBuffer heartbeats,
    TaskDispatcher dispatcher,
    Administration administration,
    ReplicaMonitor monitor,
    CoordinatorClient peerClient) {

  /**
   * Connects the services.
   *
   * @param peerClient reaches the other replicas with the read token
   */
  public static Services createServices(
      ReplicatedState state, ClusterConfig config, CoordinatorClient peerClient) {
    DecodeBudget decodeBudget = new DecodeBudget(Runtime.getRuntime().maxMemory() / 2);
    ScheduleStore schedules = new ScheduleStore(state, decodeBudget);
    OfferAdmission offers = new OfferAdmission(System::nanoTime);
    FindingIntake findings = new FindingIntake(state, schedules, offers, decodeBudget);
    TrialQueue trials =
        new TrialQueue(System::nanoTime, () -> state.readLocal(StateView::countHelperSlots));
    SearchSteering steering = new SearchSteering(state);
    HeartbeatBuffer heartbeats = new HeartbeatBuffer();
    return new Services(
        state,
        schedules,
        findings,
        offers,
        trials,
        steering,
        heartbeats,
        new TaskDispatcher(
            state, new ResultIntake(state, schedules, findings), steering, trials, heartbeats),
        new Administration(state, config),
        new ReplicaMonitor(state, peerClient),
        peerClient);
  }
}
