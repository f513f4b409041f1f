/**
 * Injects faults into ordinary rounds, and places their sessions on nodes
 * (journal/fault-injector.md).
 *
 * <p>An outage costs the target's timeouts, which are as long as thousands of statements. So each
 * {@link isofarm.search.fault.Outage} starts about ten independent rounds, holds each of them
 * before a commit, and releases those commits around the first fault. For example:
 *
 * <pre>
 * rounds A to J run up to a commit
 * A and B commit
 * stall the links of node 1
 * C to J commit, and some of them block
 * load: some rounds continue, new ones start, and probes read on every node
 * await the failover
 * load
 * heal the links
 * load
 * await recovery, finish all rounds, read their keys
 * </pre>
 *
 * <p>A new kind of fault is one {@link isofarm.search.fault.FaultKind}.
 */
@NullMarked
package isofarm.search.fault;

import org.jspecify.annotations.NullMarked;
