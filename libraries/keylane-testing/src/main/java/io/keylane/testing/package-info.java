/** Tests jobs on the real engine, without processes, threads, files or sockets. Start at {@link io.keylane.testing.JobHarness}. */
@NullMarked
package io.keylane.testing;

import org.jspecify.annotations.NullMarked;
