/** Annotations for the tests of all modules. */
@NullMarked
package io.keylane.testsupport;

import org.jspecify.annotations.NullMarked;
