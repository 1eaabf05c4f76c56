/** Sends lookups to a gateway beside a measured job, and verifies the answers. */
@NullMarked
package io.keylane.benchmark.lookup;

import org.jspecify.annotations.NullMarked;
