/** The fraud job under faults, with verified output. */
@NullMarked
package io.keylane.cli.demo;

import org.jspecify.annotations.NullMarked;
