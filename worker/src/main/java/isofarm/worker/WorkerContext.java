package isofarm.worker;

import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.worker.build.Builds;
import isofarm.worker.load.MachineLoad;
import isofarm.worker.outbox.CoordinatorLink;
import isofarm.worker.outbox.Outbox;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;

/** The components that the slots of one worker share. None of them starts a thread. */
record WorkerContext(
    WorkerEnvironment environment,
    WorkerState state,
    CoordinatorLink link,
    Outbox outbox,
    Builds builds) {

  static WorkerContext openContext(WorkerConfig config, WorkerEnvironment environment)
      throws IOException {
    String id =
        new UUID(environment.random().nextLong(), environment.random().nextLong()).toString();
    WorkerState state = new WorkerState(id, config.host(), config.slotCount());
    CoordinatorLink link = new CoordinatorLink(environment.api(), environment.trafficLog());
    return new WorkerContext(
        environment,
        state,
        link,
        new Outbox(link, id, config.directory().resolve("spool"), config.spoolLimit()),
        new Builds(
            link,
            environment.targetOpener(),
            config.directory(),
            config.cacheLimit(),
            MachineLoad.computeMemoryBudget(config.slotCount())));
  }

  /** Sends one long poll, applies its instructions, and returns whether the leader answered. */
  boolean sendHeartbeat() throws InterruptedException {
    Heartbeat heartbeat = state.buildHeartbeat(outbox);
    Optional<HeartbeatReply> reply = link.probeWithCall(api -> api.sendHeartbeat(heartbeat));
    reply.map(HeartbeatReply::cacheEpoch).ifPresent(outbox::setCacheEpoch);
    reply.ifPresent(state::applyReply);
    return reply.isPresent();
  }
}
