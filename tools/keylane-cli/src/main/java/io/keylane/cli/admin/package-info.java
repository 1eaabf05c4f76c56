/** A client of a running cluster's admin API. */
@NullMarked
package io.keylane.cli.admin;

import org.jspecify.annotations.NullMarked;
