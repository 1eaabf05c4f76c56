/** Options and output of each command. */
@NullMarked
package io.keylane.cli.command;

import org.jspecify.annotations.NullMarked;
