@import isofarm.api.status.ClusterStatus
@import isofarm.api.status.WorkerSummary
@import isofarm.report.html.PageMode
@import isofarm.report.table.ClusterTables
@import java.util.List
@param PageMode mode
@param ClusterStatus status
@template.layout(mode = mode, title = "Cluster", parents = List.of(), body = @`
  <h2>Campaigns</h2>
  @if(status.campaigns().isEmpty())
    <p class="card muted">No campaign has been submitted. Start one with <code>isofarm submit</code>.</p>
  @else
    @template.table(table = ClusterTables.tabulateCampaigns(status.campaigns()))
  @endif
  <h2>Replicas</h2>
  @template.table(table = ClusterTables.tabulateReplicas(status.replicas()))
  <h2>Workers</h2>
  <div class="card">
    <p>${ClusterTables.summarizeWorkers(status.workers())}</p>
    <div class="workers">
      @for(WorkerSummary worker : status.workers())
        !{String state = ClusterTables.getWorkerState(worker);}
        <span class="${state}${worker.taskCount() == 0 ? " idle" : ""}" title="${worker.id()} on ${worker.host()}: ${state}, ${worker.taskCount()} of ${worker.slotCount()} slots busy"></span>
      @endfor
    </div>
  </div>
  @if(!status.workers().isEmpty())
    @template.table(table = ClusterTables.tabulateWorkers(status.workers()))
  @endif
`)
