@import isofarm.api.status.ReplicaSummary
@import isofarm.report.table.ClusterTables
@import java.util.List
@param String cause
@param List<ReplicaSummary> replicas
@template.layout(title = "Cluster unavailable", parents = List.of(), refreshes = true, body = @`
  <p class="verdict inconclusive">${cause}</p>
  <h2>Replicas</h2>
  @template.table(table = ClusterTables.tabulateReplicas(replicas))
`)
