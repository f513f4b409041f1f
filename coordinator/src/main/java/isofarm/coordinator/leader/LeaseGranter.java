package isofarm.coordinator.leader;

import static java.util.Objects.requireNonNull;

import isofarm.api.work.ExchangeReply;
import isofarm.api.work.Task;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.Assignment;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.JobQueue;
import isofarm.coordinator.state.SchedulingPolicy;
import isofarm.coordinator.state.StateView;
import isofarm.history.run.RunParameters;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides lease requests in rounds, and logs the grants. A round takes the requests that have
 * accumulated during the commit of the previous one, so its fixed costs shrink under load, and no
 * decision depends on an uncommitted one. A request that changes nothing stays out of the log.
 *
 * <p>Only the scheduler thread uses an instance.
 */
final class LeaseGranter {
  /** Bounds the time for which a round holds the state's lock, to about 10 ms. */
  private static final int MAX_ROUND_SLOT_COUNT = 2048;

  /** A grant has at most 60 KB, so a command stays below its limit. */
  private static final int MAX_GRANTS_PER_COMMAND = 64;

  private final ReplicatedState state;
  private final SearchSteering steering;
  private final Heartbeats heartbeats;
  private final ReplayExchange replays;
  private final Queue<Request> undecided = new ArrayDeque<>();
  private List<Assignment> pendingGrants = List.of();
  private boolean isRoundRunning;

  /** The slots of one exchange. */
  private static final class Request {
    final List<SlotRequest> slots;
    final List<ExchangeReply.Grant> grants = new ArrayList<>();
    final CompletableFuture<List<ExchangeReply.Grant>> reply = new CompletableFuture<>();

    Request(List<SlotRequest> slots) {
      this.slots = slots;
    }
  }

  /** One slot's new job, or the lease that an earlier copy of its request was granted. */
  private static final class Choice {
    final Request request;
    final SlotRequest slot;
    @Nullable Assignment assignment;

    /** For a new seed. */
    boolean hasSandbox;

    Duration runLimit = Duration.ZERO;

    /** 0 without a lease. */
    long taskId;

    Choice(Request request, SlotRequest slot) {
      this.request = request;
      this.slot = slot;
    }
  }

  LeaseGranter(
      ReplicatedState state,
      SearchSteering steering,
      Heartbeats heartbeats,
      ReplayExchange replays) {
    this.state = state;
    this.steering = steering;
    this.heartbeats = heartbeats;
    this.replays = replays;
  }

  /** Returns the committed grants of those {@code slots} that get a task. */
  CompletableFuture<List<ExchangeReply.Grant>> requestGrants(List<SlotRequest> slots) {
    if (slots.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    Request request = new Request(slots);
    undecided.add(request);
    scheduleRound();
    return request.reply;
  }

  /** Returns the slots that wait for the next round, in a new list. */
  List<SlotRequest> listUndecidedSlots() {
    List<SlotRequest> slots = new ArrayList<>();
    undecided.forEach(request -> slots.addAll(request.slots));
    return slots;
  }

  /** Returns the waiting jobs, without those whose grants are being committed. */
  JobQueue createQueue(SchedulingPolicy policy) {
    return policy.createQueue(pendingGrants, replays.listJobs());
  }

  /** The round starts after the scheduler's queued tasks, which can add further requests to it. */
  private void scheduleRound() {
    if (!isRoundRunning && !undecided.isEmpty()) {
      isRoundRunning = true;
      state.getScheduler().execute(this::runRound);
    }
  }

  private void runRound() {
    List<Request> requests = new ArrayList<>();
    for (int slotCount = 0; slotCount < MAX_ROUND_SLOT_COUNT && !undecided.isEmpty(); ) {
      slotCount += undecided.element().slots.size();
      requests.add(undecided.remove());
    }
    CompletableFuture<?> unused =
        CompletableFuture.completedFuture(requests)
            .thenCompose(all -> startCampaigns())
            .thenCompose(
                started -> commitGrants(state.readLocal(view -> chooseJobs(view, requests))))
            .thenCompose(this::deliverGrants)
            .whenComplete(
                (delivered, failure) -> {
                  pendingGrants = List.of();
                  isRoundRunning = false;
                  for (Request request : requests) {
                    if (failure == null) {
                      request.reply.complete(request.grants);
                    } else {
                      request.reply.completeExceptionally(failure);
                    }
                  }
                  scheduleRound();
                });
  }

  /**
   * Starts the campaigns that wait for no earlier one. A start depends on the recorded verdicts of
   * earlier campaigns, so it is planned after them.
   */
  private CompletableFuture<Void> startCampaigns() {
    List<Command> commands = state.readScheduling(SchedulingPolicy::planStarts);
    CompletableFuture<Void> commit = heartbeats.commitAndDeliver(commands);
    return commands.stream().anyMatch(Command.RecordVerdict.class::isInstance)
        ? commit.thenComposeAsync(unused -> startCampaigns(), state.getScheduler())
        : commit;
  }

  private List<Choice> chooseJobs(StateView view, List<Request> requests) {
    SchedulingPolicy policy = view.getScheduling(state.getTimeouts());
    JobQueue queue = createQueue(policy);
    Map<String, Duration> runLimits = new HashMap<>();
    List<Choice> choices = new ArrayList<>();
    for (Request request : requests) {
      for (SlotRequest slot : request.slots) {
        String workerId = slot.slot().worker().id();
        Choice choice = new Choice(request, slot);
        choice.taskId =
            view.findGrantedTask(workerId, slot.requestId()).map(Task::taskId).orElse(0L);
        Assignment assignment = choice.taskId == 0 ? slot.takeJob(queue).orElse(null) : null;
        if (assignment != null && assignment.job().task() == null) {
          String campaignId = assignment.job().campaignId();
          choice.hasSandbox = policy.permitsSandbox(campaignId, workerId);
          choice.runLimit = runLimits.computeIfAbsent(campaignId, policy::computeRunLimit);
        }
        choice.assignment = assignment;
        choices.add(choice);
      }
    }
    return choices;
  }

  /** Sets the task ids of the new jobs among {@code choices}. */
  private CompletableFuture<List<Choice>> commitGrants(List<Choice> choices) {
    List<Choice> assigned = choices.stream().filter(choice -> choice.assignment != null).toList();
    pendingGrants = assigned.stream().map(choice -> requireNonNull(choice.assignment)).toList();
    List<CompletableFuture<?>> commits = new ArrayList<>();
    for (int start = 0; start < assigned.size(); start += MAX_GRANTS_PER_COMMAND) {
      List<Choice> part =
          assigned.subList(start, Math.min(assigned.size(), start + MAX_GRANTS_PER_COMMAND));
      commits.add(
          state
              .submitCommand(
                  new Command.GrantLeases(part.stream().map(this::createGrant).toList()),
                  long[].class)
              .thenAccept(
                  taskIds -> {
                    for (int index = 0; index < taskIds.length; index++) {
                      part.get(index).taskId = taskIds[index];
                    }
                  }));
    }
    return CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> choices);
  }

  private Command.GrantLease createGrant(Choice choice) {
    Assignment assignment = requireNonNull(choice.assignment);
    Job job = assignment.job();
    Task task = job.task();
    if (task instanceof Task.Replay replay) {
      task =
          new Task.Replay(
              0, job.campaignId(), replay.ownerTaskId(), replay.replayId(), new byte[0]);
    } else if (task == null) {
      RunParameters parameters = steering.chooseParameters(job.campaignId(), choice.hasSandbox);
      task = new Task.Fuzz(0, job.campaignId(), 0, parameters, choice.runLimit);
    }
    return new Command.GrantLease(
        assignment.slot(),
        choice.slot.requestId(),
        task,
        job.task() == null,
        job.jobClass(),
        assignment.coreCount());
  }

  /** Adds the tasks to their requests, and revokes the leases of cancelled replays. */
  private CompletableFuture<Void> deliverGrants(List<Choice> choices) {
    pendingGrants = List.of();
    return state.submitCommands(state.readLocal(view -> addGrants(view, choices)));
  }

  /** Returns the revocations. */
  private List<Command> addGrants(StateView view, List<Choice> choices) {
    List<Command> revocations = new ArrayList<>();
    Map<String, Map<String, String>> idsByCampaignId = new HashMap<>();
    for (Choice choice : choices) {
      Task leased =
          view.findLeasedTask(choice.slot.slot().worker().id(), choice.taskId).orElse(null);
      Task task =
          leased instanceof Task.Replay replay
              ? replays.restoreContent(replay).orElse(null)
              : leased;
      if (task != null) {
        Map<String, String> qualifiedIds =
            task instanceof Task.FindingTask
                ? view.listQualifiedIds(task)
                : idsByCampaignId.computeIfAbsent(
                    task.campaignId(), unused -> view.listQualifiedIds(task));
        choice.request.grants.add(
            new ExchangeReply.Grant(choice.slot.requestId(), task, qualifiedIds));
      } else if (leased != null) {
        revocations.add(new Command.RevokeLease(choice.taskId, null));
      }
    }
    return revocations;
  }
}
