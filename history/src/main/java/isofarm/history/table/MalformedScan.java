package isofarm.history.table;

import isofarm.history.proof.Observation;
import isofarm.history.step.Request;
import java.util.List;

/**
 * A scan of a committed transaction whose rows break its order, range or limit.
 *
 * @param rows the returned rows, in order
 */
public record MalformedScan(Request request, List<Observation> rows) {}
