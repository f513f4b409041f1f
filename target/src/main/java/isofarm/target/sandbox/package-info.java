/** Instances in the deterministic sandbox of {@link isofarm.sandbox.Sandbox} (docs/sandbox.md). */
@NullMarked
package isofarm.target.sandbox;

import org.jspecify.annotations.NullMarked;
