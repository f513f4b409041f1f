package isofarm.checker;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.ScanOptions;
import isofarm.history.table.MalformedScan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Names the defect of a scan whose rows break its order, range or limit. */
final class ScanAnomalies {
  private ScanAnomalies() {}

  /**
   * Prefers a repeated key and then a key outside the range, since each may also break the order.
   */
  static Anomaly describeScan(MalformedScan scan) {
    List<Observation> rows = scan.rows();
    Map<String, Observation> rowOfKey = new HashMap<>();
    for (Observation row : rows) {
      Observation first = rowOfKey.putIfAbsent(row.key(), row);
      if (first != null) {
        return createAnomaly("duplicate-row", List.of(first, row));
      } else if (!scan.request().coversKey(row.key())) {
        return createAnomaly("row-out-of-range", List.of(row));
      }
    }
    ScanOptions options = scan.request().getScanOptions();
    if (options.hasLimit() && rows.size() > options.limit()) {
      return createAnomaly("row-beyond-limit", List.of(rows.get(options.limit())));
    }
    int index = 1;
    while (options.isInOrder(rows.get(index - 1).key(), rows.get(index).key())) {
      index++;
    }
    return createAnomaly("unordered-scan", List.of(rows.get(index - 1), rows.get(index)));
  }

  private static Anomaly createAnomaly(String name, List<Observation> rows) {
    return new Anomaly(
        name, "malformed-scan", name, ConsistencyModel.READ_COMMITTED, new Proof(List.of(), rows));
  }
}
