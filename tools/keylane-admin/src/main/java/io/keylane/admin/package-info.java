/** A client of a running cluster's admin API, and the waits and progress reports of commands. */
@NullMarked
package io.keylane.admin;

import org.jspecify.annotations.NullMarked;
