/** A deterministic implementation of the runtime interfaces, for the job test harness and the tests of all modules. */
@NullMarked
package io.keylane.protocol.testing;

import org.jspecify.annotations.NullMarked;
