/** One class for each subcommand. */
@NullMarked
package isofarm.cli.command;

import org.jspecify.annotations.NullMarked;
