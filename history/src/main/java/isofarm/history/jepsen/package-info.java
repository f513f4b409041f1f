/**
 * Jepsen histories in EDN and JSON. Both syntaxes become one token stream, which {@link
 * isofarm.history.jepsen.JepsenReader} converts to a history table without building a tree.
 *
 * <ul>
 *   <li>{@code :type}: {@code :invoke}, {@code :ok}, {@code :fail} or {@code :info}. An invocation
 *       without a completion is {@code :info}. A completion without an invocation has no known
 *       start, so {@code check} cannot exit with 0 under a real-time model.
 *   <li>{@code :value}: micro-operations {@code [:r key value]}, {@code [:w key value]} and {@code
 *       [:append key element]}. {@code nil} and {@code []} are the empty list, and a write of
 *       {@code nil} is a delete. A set is refused as a value, because it has no order. A completion
 *       must repeat the functions, keys and written values of its invocation, unless that has none;
 *       {@code :fail} and {@code :info} may omit some.
 *   <li>{@code :version}: not used to order writes, so {@code check} cannot exit with 0 if a
 *       committed transaction has it.
 *   <li>{@code :process}: the session. Operations of {@code :nemesis} are skipped. It may be
 *       omitted if no operations overlap.
 *   <li>{@code :index}: optional. If it does not ascend, operations are numbered in file order, and
 *       real-time order is unknown.
 *   <li>{@code :f}: optional. An operation with another {@code :f} than {@code :txn} and a value of
 *       another shape is skipped. If it has a value or is a {@code :read}, {@code check} cannot
 *       exit with 0. Unless it is a {@code :read}, the keys in its value are not checked, and no
 *       read is garbage. If it has no value, lies between transactions and is named like {@code
 *       :truncate}, {@code :clear} or {@code :delete-all}, no key is checked, and {@code check}
 *       exits with 3.
 * </ul>
 *
 * <p>An operation such as {@code {:type :ok, :f :init, :value {:x 7, :y 7}}} before the first
 * transaction sets the initial values of registers. If such a key is later deleted or gets its
 * initial value again, it is not checked, and {@code check} cannot exit with 0.
 */
@NullMarked
package isofarm.history.jepsen;

import org.jspecify.annotations.NullMarked;
