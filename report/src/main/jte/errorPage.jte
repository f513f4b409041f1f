@import isofarm.api.status.ReplicaSummary
@import isofarm.report.html.Link
@import isofarm.report.html.PageMode
@import isofarm.report.table.ClusterTables
@import java.util.List
@param PageMode mode
@param String message
@param String homePath
@param List<ReplicaSummary> replicas
@template.layout(mode = mode, title = "Error", parents = List.of(new Link("Cluster", homePath)), body = @`
  <p class="verdict inconclusive" role="alert">${message}</p>
  @if(!replicas.isEmpty())
    <h2>Replicas</h2>
    @template.table(table = ClusterTables.tabulateReplicas(replicas))
  @endif
`)
